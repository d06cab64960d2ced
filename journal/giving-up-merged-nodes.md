# Giving up merged nodes

`recover` could give up only unmerged pieces. A partition merges within seconds, and nobody reads a slot in between. So under load, the descendants of a lost slot were in runs before the loss showed, and the tree stayed `corrupt` for good.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Merge no child before its parent is merged | Partitions would wait for one another in circles, and it mends no tree that is damaged already |
| Copy the survivors to a new incarnation, as a pruning does | It needs a closed tree, and writes every byte for a loss of seconds. Its `keep` for blocks and its `Indexed` for rows are used again |
| Lower the floor, and turn the later runs back into pieces | The history would change by itself. But hours of runs would become one unmerged log, with all their heads in memory |
| Write the affected runs again in place, with their slots and stamps | Chosen. Streams have no holes, so a run loses only ends of streams. Whole blocks are copied undecoded, and one in each stream is cut |

## What else had to change

- **The history.** A node that has cached an orphan must stop, and a table of bugs must not count it. So the slots from the first orphan's to the floor become one new epoch. Every existing check then works unchanged.
- **The tail** follows another epoch now, so the partition is also cut at its floor. One swap publishes runs, totals, epoch, sequel and count.
- **The totals.** The greatest depth cannot be subtracted, so all heads are read and counted. The count must equal the old one less the orphans, or nothing is published.
- **The archive.** Its rows do not name their slots. Filtering its tables would cost as much as making them, while the tree is frozen. So the runs return to the manifest as after an upgrade, and compact nodes archive them again.
- **The levels** may hold orphans, whose ids a stream can give out again. Their manifest is deleted before the swaps, and again by [whoever thaws](bugs/killed-recovery-leaves-the-levels.md) a thinned partition.
- **Marks.** A join of blocks forgets the entry that made a mark. So a mark stays if a kept entry names its anchor, or a kept block has a child of it.
- **Jobs.** Any merge made the swap fail, and a keeper revokes a stranger's claim after half a second. I first designed a claim that never expires, but a backup would have carried it into a restored tree. Now no node works on a frozen partition, and a keeper thaws one whose recovery has died.

## Kills

The partition that shows the loss is still swapped last. A thinned run has rows that outdate every tie into its slots, so a second run finds the orphans that the first has left in other partitions.

One of 480 random kills gave a count that was 8 too high. The first run had swapped a partition and not set its old receipts aside. The second took those for epochs that the manifest had lost, and counted their pieces again. That mistake was older than this work.

## Cost

The search reads all heads of each partition with a failed tie, and holds the links since the first orphan in memory, at 32 bytes each. The totals and the ties read those heads once more each.
With twelve writers on real processes, a recovery gave up 44,761 nodes and kept 115,121 in 6 s.
On the stand-in's `s3` profile and a busy machine, after two killed runs, one gave up 1,045,201 nodes of 600 bytes and kept 2,520,601 in 52 s. Both used the tests' build. Nothing larger was timed.
