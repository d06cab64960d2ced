# Slow merges of the levels began again

**Found by** a model, in a story of a backlog.

**How it showed.** A merge that took over 14 s on a healthy node was begun again by each of two idle ones. A merge that really hung was never taken over while the others had jobs.

**Causes.** A stand-in could not tell a slow job from a stalled one. And a merge looks ahead at the next run, which the next merge could replace and delete meanwhile. The slow one then failed. It also failed at its very end if a request for its rows timed out.

**Fix.** The stand-in asks the holder whether a step is overdue. A merge ends only after the one before it. Rows that cannot be made just now are left to a retry.

**Cost.** One message for each look at an overdue merge. One finished merge may wait for a slow one, so paths read its 16 runs for longer.

**Wrong guess.** I took the stand-ins for the only cause. The story still failed twice once they left the merge alone.

**Tests.** `a_slow_merge_that_makes_progress_is_begun_once` and `a_merge_that_has_stalled_is_taken_over_by_a_builder_that_has_other_jobs`.
