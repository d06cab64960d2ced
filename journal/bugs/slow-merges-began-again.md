# Slow merges of the levels began again

**Found by** a model, in a story of a backlog.

**How it showed.** A merge that took over 14 s on a healthy node was begun again by each of two idle ones. A merge that really hung was never taken over while the others had jobs.

**Causes.** A stand-in could not tell a slow job from a stalled one. And a merge looks ahead at the next run, which the next merge could replace and delete meanwhile. The slow one then failed. It also failed at its very end if a request for its rows timed out.

**Fix.** The stand-in asks the holder whether a step is overdue. A merge ends only after the one before it. Rows that cannot be made just now are left to a retry.

**Cost.** One message for each look at an overdue merge. One finished merge may wait for a slow one, so paths read its 16 runs for longer.

**Wrong guess.** I took the stand-ins for the only cause. The story still failed twice once they left the merge alone.

The first fix also left a stalled merge alone for as long as the stand-ins went from one merge to the next. They looked for room before the swap that publishes a job, and that swap claims the next. Nor was a sleeping stand-in woken, since a stalled merge makes no lag. Seed 1 of the second story showed both, with a claim of 47 s. I first blamed the last 31 s on the merge's size, which was 1. Seed 7000 does have a merge of size 2, so the story's 30 s now grow by 14 for each further size.

**Tests.** `a_slow_merge_that_makes_progress_is_begun_once` and `a_merge_that_has_stalled_is_taken_over_by_a_builder_that_has_other_jobs`.
