# Refusals came after over 4 s

**Found by:** the tester of 0.3.0, a model.

**How it showed.** With 128 callers on a query node of 256 MiB, 343 of 716 refusals took over 4 s, and one 11.9 s.

**Cause.** A query was refused wherever it found no room, however old it was by then: when it proved heavy after a slow start, and when its answer outgrew the memory
that other answers had left. A scan also queued for shared memory with no deadline.

**Fix.** No part of a query refuses it for a wait. The whole query is judged once, at 1.5 s, and refused if it is waiting then, or if the lane is full and its caller has four older ones without a place for each place. After that it only waits.
An answer that finds no room then starts again, with memory that one query at a time has. It cannot wait where it is, since it holds memory that the others need to finish.

**What failed.** Two attempts never refused a query that was over 2 s old, and refused no more of the young ones. Late queries piled up and made the others late, and 82 to 110 of 128 callers had no reply
after 60 s. The script passed, since it did not count those. A third let 16 late queries wait 1.5 s more and refused the rest, after up to 21 s on a busy machine. Its first version hung, because a scan's stream asked for
the place under a lock, and was not polled while its own tasks waited for that lock. The fix at first counted only the late queries that had come to wait, and none
if the judgement itself was late. On a starved node half of the callers then had no reply after 60 s.

**The 413s in the script** are right. They are outcomes with over 13,000 forks, which pass the documented 2.6% of a node of 256 MiB. The script now allows only those, and fails if a call hangs.

**Cost.** A light query that takes over 1.5 s gets 429 while its lane is full and its caller has many such. One large answer may be made twice, and takes up to 2.6% more of `--memory`.

**What is left.** A node without CPU is late to accept a call, to judge it or to send the reply. Queries that are all slow while the lane has room, and then all prove heavy, all wait. A query still gets a late 429 when the store's queue is too long for its reads,
when slow clients hold so many finished replies that its own finds no room, and at its deadline.

**A late query's wait** has no bound but its deadline, and that is meant: any earlier end would be a late refusal. Those ahead of it end by their own deadlines, or when their clients have read.

**The memory.** In the recorder's `overload` scenario a debug build's query nodes peaked at 296 MiB of 256. Of that 53 MiB were pages of the program's file, and at most 218 MiB were seen to be anonymous.
A peak of 330 MiB, seen once before, did not recur.

**Tests.** `queries_that_prove_heavy_late_are_answered_or_refused_in_time_and_do_not_pile_up`, `an_answer_that_finds_no_room_is_refused_in_time_or_made_again_in_its_turn`, the recorder's `overload` scenario, and by hand the script `scans_refused_late`.
With a load of 45 to 80 on 32 cores that script passed two runs of five. The others had 1, 13 and 115 late refusals. In the first two of those, the latest took 2.14 s, and the node's I/O threads waited
for a core three to seven times as long as they ran.
