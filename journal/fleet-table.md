# The fleet's table

**The question.** Five changes were to make failovers cheap, and had been timed only on an overloaded machine. Do they meet their targets with 1,000 and 10,000 trees, and on separate machines?

With 1,000 trees most do. With 10,000 none of a kill, a pause and a cold start does, and the run on separate machines still fails.

## On one quiet machine

[table.sh](fleet-table/table.sh) runs [stress.py](fleet-table/stress.py) with nine owners and the stand-in store with S3's delays and quotas. The build is b716ee2b, a release build without link-time optimisation, whose levels were still spans.
The machine has 32 AMD EPYC cores. 1,000 trees with 2,000 batches a second had 12 of them, and beside that 10,000 trees with 2,500 had 20. The calm takes 3.3 cores, with a p99 of 0.37 to 0.39 s.

**Each figure is one run.** The fault comes 20 s into the load, so the logs are short. Normal means a p99 under 1.5 s. Every answer and count was right in the runs that were summed up.

| fault | target | 1,000 trees | 10,000 trees |
|---|---|---|---|
| a third killed: longest wait; normal after, s | 3; 10 | 2.8; 2 | **3.8**; 4 |
| a third paused for 8 s | 3; 10 | **3.6**; 3 | **5.7**; 6 |
| the first 15 s of the killed third's return: longest wait, s | 1.5 | 1.4 | 0.9 |
| a rolling restart: longest wait | 1.5 | lost | lost |
| a cold start: normal after, s | 15 | 8 | **over 20**, and a longest wait of 23 |
| each request to the store takes 8 s, for 10 s: logs ended | none | none | none |
| the same: normal after its end, s | 10 | 6 | **over 10** |
| more requests for each takeover: kill; cold start | 40 | **68**; 61 | 37; 32 |

- The machine waited 97 s for its host's CPUs in the run with the pause and the stall, and 19 s in the others.
- The rolling restart outlasted the load, and the script hung before its summary. The rate was 98% or more in every 5 s but the last. The script is mended, and [a later run](figures-of-0.10.0.md#a-rolling-restart) has the figures.
- One of twelve owners that stood still four times for 1 s cost 11% more requests in 25 s, against a target of 10. Nothing moved, and the longest wait was 1.8 s. Half of those requests were merges and compact nodes, which the calm before had not begun.
- A third that stood still for 0.3 s in each 0.6 s moved nothing, and the longest wait was 1.1 s.
- A return moves 15 to 20 partitions a second, so with 10,000 trees it takes over three minutes.
- 300 trees with nodes of 4 to 20 KB and new streams every 10 s had a p99 of 0.33 s and a longest wait of 0.5 s, at about 170 MB/s for 32 s. Blocks, slots, memory and growth count bytes already, and nothing was changed. So short a run says nothing of the levels.

### Where 10,000 trees lose their time

The store throttled up to 1,600 requests a second in the cold start, while owners used 8 cores and took over 500 partitions a second. It throttled in the kill and after the stall too.
My guess is the quota of `catalog/`, which was not measured. By the code, a cold start reads each descriptor six times, and again every 4 s at each node that a batch passes. A takeover's reads do not count as renewals, and could.

### Takeovers take turns

A node now makes 256 at a time. Without that, and with two cores for nine owners, no takeover of 10,000 ended in the 35 s after a cold start, 300 requests timed out, and almost nothing was appended for 100 s.
**The gain was not measured:** that run was not repeated, and the table has no run without turns. A takeover that waits for a slow owner's release holds its turn, but the budget of moves keeps those few.

### A stall widened the budget

The stall came during the paused third's return, and 364 partitions of 1,000 trees moved in the 5 s after it. The budget turns partitions into shares by how many are in use, and writers that wait for the store seem idle.
The mover now goes by the most that were in use in the last 20 s. The cause was read from the code, and only a test of the mover shows the cure.

## On separate machines

One run of c25fba9f had 30 owners, 1,000 trees and 5M nodes/s, with a third of the machines cut off from 157 to 197 s. There was no storm, and no owner that was well was suspended.
**It fails:** it took 4.44M nodes/s, appends waited 19 s at the cut and up to 70 s later, and its requests would cost $72,500 a month.

Four owners were slow together, probably on one host's link, with idle cores. These are the means of one of them.

| seconds | its slots' writes, ms | its commits | the median owner's commits | its thousands of nodes/s |
|---|---|---|---|---|
| 50 to 140 | 250 to 590 | 420 to 1,020 | 180 to 250 | 125 to 194 |
| 200 to 245 | 440 to 1,400 | 700 to 2,600 | 170 to 240 | 86 to 225 |

The large trees have partitions at every owner, so all their writers went at its pace. It kept its work throughout.

| cause | now |
|---|---|
| An owner lagged only if most of *all* peers had half its work and did better. After the return ten had no work, and they got none while appends were late | Peers with less than half its work do not vote. A third must be left |
| What one lagging owner gave up could go to another | It goes to those that neither lag nor are late |
| Two owners that were relieved had their work back within 50 s, and one lagged again at once | The rest doubles, from 20 s up to 80 |
| Before the cut its first copies were probably under the 0.25 s from which an owner lags | Unchanged. An owner gives up all its work or none, and for such a one that is too much |

The first cause was inferred from the samples and the code, since the coordinator does not log its votes. A story shows it: two slow owners kept 113 partitions for 24 s beside a third that was back, and now keep none. **None of the cures has run on separate machines.**

For 10 s after the cut the survivors had under a quarter of their cores idle, and read up to 9,000 parents a second from the store. Most takeovers ended within 5 s. [Owners that pass their load on](passing-the-load-on.md) traces why some appends waited 19 s. A client needs 0.9 to 2.5 s to give up each silent node, which may also be why a pause costs more than a kill.

Of the bill, writes are $31,000, reads $31,000 and listings $11,000, in a period that has the faults. Nothing was made cheaper.

## Not built

| idea | why not |
|---|---|
| A mark for a parent whose owner only reads its partition | It changes what a mark stands for, so the model must come first |
| To delete the passes' ranked queues, and the wait of searches after a failure | They matter only where links or cores are short, which the simulation does not show. Without ranks a takeover would wait for a merge's reads |
| A new key for a manifest that has too many versions | Backups, repairs and watermarks all name that key |
