# A log on a very slow link is given up again and again

**Found by:** seed 1000000810447 of the simulation, which passes at 4b942d6d.

**How it showed.** After a surge on a link of 20 kB/s, with a store deadline of 1 s, appends were still refused after 90 s. No answer was wrong.

**Cause.** The owner gave its log up six times. It is not known whether the [record of acknowledgements](../record-of-acknowledgements.md) makes that likelier, or has only moved this seed onto the known stall of slow links.

**Fix.** None yet. A change to `Writer::persist` was begun, and not tested.

**Test.** `a_log_on_a_very_slow_link_is_not_given_up_again_and_again` runs the seed with its limits unchanged, and is expected to fail. The seed goes back into `failed-seeds.txt` with the fix.
