# A recovery that was killed after its cut never told of the loss

**Found by** a tester, a model, with `killed_recovery_never_tells_of_its_loss`. The next run said that the logs had no gap.

**Cause.** A run reported only its own cuts.

**Fix.** It also reports the recorded cut of each partition that it finds frozen. A kill between the thaw and the printing is still silent, and only `status` tells then.

**Test.** `recoveries::the_next_run_tells_what_a_killed_recovery_has_given_up`.
