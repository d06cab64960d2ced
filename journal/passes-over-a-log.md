# One pass over a log for all its partitions

A successor needs the index of each unmerged piece. With 1,000 light trees that is 65,000 to 130,000 pieces in about 1,000 slots, and [the reads made a storm](bugs/a-storm-of-takeovers.md).

| option | reads for 4,000 pieces of 3 kB, in the story | verdict |
|---|---|---|
| Each partition alone, with a cache of whole small slots | 4,978 | What there was. The cache helped only with pieces under 2 kB, and only while the log fitted in it |
| Share each window of slots among those that wait for it | not built | Groups at different windows never meet, so the number of reads has no bound |
| An index of the log | not built | It changes the format, and the pieces must still be read |
| **All that wait share the next pass** | under 2,000, which the story asserts | Chosen. It needs no cache, and the slower a node is, the more join each pass |

A pass reads 256 directories at a time, and neighbouring pieces with one request if under 32 KiB lie between them. It reads no gaps on a slow link. Two passes may run at once, since the first often has one partition alone.
A partition that is at most eight slots behind reads alone, and none waits for a job's pass or for a much longer one.

The gain is large where one node takes a whole log over: the restart made 49,000 reads and not 130,000. It is small where six successors each want four pieces of a slot's 25.
