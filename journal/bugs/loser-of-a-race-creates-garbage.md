# The loser of a race created a collected file again

**Found by:** a sweep of new seeds (181003723 and 181005723).

**How it showed.** An idle tree kept a slot that was merged, until the next append or sweep. No answer depended on it.

**Cause.** A slow write is raced against a copy, and the loser is left to finish. On a slow key it landed after the winner's file was merged and collected. Its node saw it succeed, and told nobody. With the default settings a node waits 7 s for a loser and files are kept for 12 s, so only the simulation's shorter grace shows it.

**Fix.** A loser that creates a slot or any other file makes its node nudge the keeper. News that came during a keeper's last search for orphans was lost too, and now starts another search.

**A wrong guess.** Copies seemed to be sent after the acknowledgement. All had left before it, and took seconds to arrive.

**Cost.** A listing and a read, when a nudge meets the last search. A write that lands after its node has stopped waiting for it, or has closed the idle tree, still waits for the next append or sweep.

**Test.** `a_write_that_its_copy_has_overtaken_is_collected_again` and `a_write_that_lands_just_after_the_last_listing_for_orphans_is_collected`.
