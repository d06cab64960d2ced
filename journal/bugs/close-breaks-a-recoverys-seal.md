# A failed close kept `recover` from ending

- **Found by** a tester of the core, a model.
- **Showed as** "the tree keeps changing" after a minute, although the tree took no append.
- **Cause.** Each call to a closing tree tries to finish the close. That broke the seal of any partition with no open epoch, also a recovery's, which then started again.
- **Fix.** A close waits for a frozen partition as a takeover does, and thaws it only if the recovery's pulse has stopped.
- **Cost.** A close, a policy or a pruning waits for a recovery, and for about 30 s after one that was killed.
- **Tests.** `a_close_leaves_the_seals_of_a_living_recovery`; the script `recovery/failed_close_keeps_recover_from_ending`, by hand.
