# Aimed faults at the checkpoints, the search for orphans and the agent

A tester, a model that had written none of this code, read it and aimed a fault at each doubt. Every find came from reading, and the random runs found nothing. The machine had a load of 50 to 270 on 32 cores, so times say little.

## Found

Each has a test that failed before its fix.

| what happened | cause | now |
|---|---|---|
| After a failover and `recover`, the agent noticed no loss. So lost lines that were sent again counted as repeats | It asked its earlier streams only if the incarnation had changed, or its last stream had lost nodes. A recovery keeps the incarnation, and the last stream may be empty or in another partition | Each check asks for the last saved node of every stream, in one call for each 1,000 |
| A wait for `saved` got `ok` for lines that the agent had already reported as lost | A loss failed only the waits that had skipped repeats | It also fails those whose own nodes may be among the lost |
| A spool's file before the last was cut at a record's end, or was missing. The agent dropped its nodes and all earlier ones, and exited with 0 and no word | Any gap in the numbers was taken for saved files that were removed | It does not start if a file ends before the next begins, or if nodes are missing and it has never had a stream |
| After SIGTERM the status was 75, "the rest is in the spool", with 1,025 of 1,100 lines there | A connection with 1,024 unanswered waits is not read further, and only other blocks were counted | The status is 1 unless each connection was read to its end |
| With a revoked token, a spooled child of a saved parent was refused, as if the parent had not come | Any final error of a look-up counted as a miss | The lines stay, and their waits fail with `"refused": 0` |
| After an outage, 298 of 400 spooled nodes were refused, with the default options. Their lineage hopped between two agents at each node | Each hop needs a look-up, and these were a second apart. All nodes' minutes ran at once | A node's wait begins again when an earlier node's parent is found. Only earlier nodes prolong it, so it ends |

## The search for orphans

[An earlier tester](testing-owners-placement-and-cache.md) doubted it, since it notes the partitions' ends after it has read them. By reading, the doubt holds. An orphan lands after its partition's turn, and its child before its own. The child then counts as searched and is merged, which costs a recovery its slow path. No answer is wrong.

The search now notes the ends first. A story of that race failed before, and passes.

My first two stories held the wrong reads: a compact node reads the partitions itself. The third never wrote the child, and so failed with the fix too.

## What held

- **Checkpoints,** in `failures/checkpoints.rs`. An heir keeps a seal, takes resent batches and refuses changed ones, also where their heads were too large to be copied. It finds an orphan whose tie it has only from a checkpoint. A slot that is damaged or wiped in both copies behind a checkpoint loses nothing if it is put back 400 s later, and otherwise `recover` reports what it gives up. The stories of lost, damaged and late checkpoints were there already.
- **Two agents on real processes,** with spools of 2 MiB and six workers that fork from each other's saved nodes. A tenth of the lines came twice, and three bursts in ten were shuffled. In 70 s the agents were killed 28 times and stopped 18 times, an owner was killed four times, and the cluster was upgraded from 0.9.0. The tree equalled the record of 142,537 nodes. That was before the fixes.
- **A close under that load,** with nine kills and stops, after the fixes. Of 55,376 nodes, 17,830 were in the tree and all others in `refused.jsonl`. None was in both.

## Only read

None of these showed a fault.

- **Looks beside each other.** A read serves only slots that were saved before it began, as before.
- **Parents beside a takeover.** Their marks are still checked after the write.
- **Homes for light trees.** The home answers as for any client, and only its 200 is relayed. Its address is checked, so another cluster's node does not answer.
- **Shared hedges, the spine's reader and the mover's late owners.** The first and last decide only when and where. The reader takes the first of two segments' rows for a cell, where `spine::rows` takes the better one. Both are true, so that costs only time.

## Left

- A file that was removed from the spool after the agent had had a stream gave only a warning. [That is mended](testing-imports-trunks-and-scans.md#found).
- A lineage that hops catches up at about one hop a second. The 400 nodes above were all saved after the fix, in 388 s.
- If the keys of one look-up name over a million nodes, all count as missing, also those of other workers. That is from reading.
- At a stop, connections beyond the first 4,096 that were never accepted do not change the status. That is from reading too.
- Not tried: nodes with `--auto-recover` beside a slot that is damaged behind a checkpoint, and the agent on a pruned tree with many streams.
