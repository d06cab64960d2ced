# Refusals came after over 4 s

**Found by:** the tester of 0.3.0, a model.

**How it showed.** With 128 callers on a query node of 256 MiB, 343 of 716 refusals took over 4 s, and one 11.9 s.

**Cause, in part.** A scan queued for shared memory with no deadline, and only then asked for a place. One that had a place could still be refused when its answer found no room.

**What was done.** A query without a place waits for memory only as long as for a place, and a refusal ends the waits of all its parts.

**What failed.** Two attempts never refused a query that was over 2 s old: one let it wait, and one started it again. Both passed the script, but only by not answering. Late queries piled up and made the others late, and 82 to 110 of 128 callers had no reply after 60 s. Now 16 late queries for each lane wait 1.5 s, and the others are refused. About half of the callers still got no reply, for another reason: a scan's stream asked for the place under a lock, and was not polled while its own tasks waited for that lock. The wait is now one future that all the parts share (`a_part_that_is_not_polled_does_not_keep_the_others_from_their_place`).

**Cost.** A question of middling size gets 429 where it used to wait.

**Test.** `a_greedy_caller_leaves_a_place_and_a_wait_for_memory_ends_in_time`. The script `scans_refused_late` passed three runs of three, with every caller answered. Its slowest refusals took 2.9 to 3.5 s.

**Still open.** That was within the script's first limit of 4 s, and is not within the promised 2 s, which it now demands: a query that proves heavy late is refused late. With the first attempt, on a machine with a load of over 100 on 32 cores, the recorder's `overload` scenario (seed 1, a debug build) had 274 appends refused after up to 5.9 s with "too many appends in flight", and 43 queries after 2.0 to 2.9 s. The appends' cause was not traced. A forwarded append can wait at two doors before it meets that budget.
