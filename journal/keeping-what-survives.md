# A recovery keeps what survives

`recover` ended a partition at its first lost piece, and every other partition at its first child of a node behind that. So one lost slot cost all writers their later appends, although nearly all were stored with whole paths.

## Where the survivors go

| option | verdict |
|---|---|
| An empty piece in the place of the lost one | It cannot take the lost nodes' descendants out of the later pieces. And a slot is shared with other trees, which may get it back |
| A run, as a merge would write it | Merged nodes could not be [given up](giving-up-merged-nodes.md) then, and a recovery that is killed between two partitions may have to |
| Slots in the partition's folder | They can only come before its first logged epoch, and their keys can be met by late writes |
| A new epoch in a log of the recovery's own | Chosen. Readers, merges, backups and the collector need no change, and one swap of the manifest decides |

The epoch's id is the manifest's seal, as in a takeover. So a collector that finds the log before the swap breaks the seal before it deletes.

## What survives

A node survives if it has its ancestors and all earlier nodes of its stream. The second condition gives up nodes whose paths are whole, and I designed a version without it: gaps in blocks as after a pruning, and a seal on each stream with a hole.
I did not build it. A seal answers that the ids before one are saved and the others never will be, and no answer is true of a stream with a hole. Exports, hand-overs and rebuilt ties also take a stream's last node for all its earlier ones.
And `recovery/recover_reports_no_readable_nodes` demands that just such nodes are counted as given up. `recovery/recover_gives_up_the_rest_of_a_stream` shows what is left.

A piece does not record where its batches end. If the store has lost a slot that its own record calls acknowledged, a stream is kept up to its first orphan. After a failover the record has gone back too, and a batch may have been refused, so a stream's part of a piece stays or goes whole.

## Ties

A tie names the youngest parent in a log, and stands for all earlier ones. After a rewrite the youngest may be there and an earlier one gone. A merged orphan, or one that a killed recovery left, would then have passed every check.
The new epoch's first piece therefore has a row for each epoch that was cut, and a tie into such a range counts as broken. The recovery replaces those ties after it has looked for every parent. For merged nodes that reads all heads of their partition.
A field in the manifest would have saved the look-up of the row, but needed a new version of that record. Only partitions that have had a recovery pay for it.

## Freezing

A rewrite takes longer than a takeover. The old code already lost that race: a tester, a model, saw it fence and start again for seven minutes beside one retrying writer.
Now the recovery gives every manifest a seal that takeovers respect, and fences the open logs, before it plans for good. That also ends the acknowledgements of a lost node's children after the cut.
A node breaks such a seal after 28 s, since the command may have been killed and the slot put back. So a rewrite that took longer needed the nodes stopped, until it got [a pulse](bugs/long-recovery-never-ends.md).

## Wrong guesses

- I kept every mark whose anchor survived. `verify` then missed a span, and passed once a mark stayed only with a surviving node that names it.
- I set stray receipts aside only at the end. A stray at the cut is itself what shows a loss, so the recovery cut sixteen times.
