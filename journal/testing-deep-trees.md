# Aimed faults at trunks, old trees, old parents, the archive and spread SQL

A tester, a model that had written none of this code, had half an hour, of which 12 minutes were for runs. The machine's load was 20 to 220 on 32 cores.
It found no wrong answer, and no loss of an acknowledged node. Reading found one race, which is not mended yet.

## Found

**Depths can outlive their tree.** When a tree falls idle, its caches are forgotten with its views, since [only those can check them](bugs/caches-outlive-their-tree.md).
But another tree's append may have just evicted one of its blocks, and makes that block's depths after both caches were emptied.
If the store then loses the block, the owner might vouch for a lost parent. That last step was not shown, and the later checks of a parent may refuse it.

Now `forget` waits for evictions that have begun. Its unit test fails without the fix.

## On real processes

[A script](aim-at-deep-trees.py) compared every answer with a model, on a test build with SQL that had lost the spans' builder. Paths had random filters by kind, time,
text and depth, with `last`, `nodes` and `keys`. Ids, depths, keys and events were all compared.

| subject | faults | what held |
|---|---|---|
| Trunks, in three runs. Paths were over 70,000 deep, with a promotion in every 9,000 nodes, and 7 to 11 trunks | Trunks were cut, flipped, swapped with each other and lost. They were read by a node that had just started, and by one that had not | 732 paths, also after repairs and a pruning. In the last run `verify` named each of the four kinds of damage |
| Trees of 0.9.0, in four runs, with spans 58,000 deep | All nodes were killed and started with the new program, twice under a writer. Then came a restore, or flipped and lost spans, or neither, and last a pruning | 774 paths, most of which crossed from old nodes to new ones and their trunks. Exports and `verify` |
| Old parents, on an owner with 64 MiB, of which 7,249 came from depths | Thin lineages filled their trails across batches and within one. The owner was killed once | 180 paths, 14 common ancestors, unions and subtrees, and all 757,593 depths. 105 parents beyond a stream's end were refused |
| Lost parents, of which two owners had the depths | The tree and the logs went back while the owners were paused | Both owners exited, and acknowledged nothing. After `recover`, 60 lost parents were refused and 20 kept ones accepted |
| The archive's hints, with 16 archived files and no levels | 23 restarts, and a bit flipped near the start of each large file | 32 paths before the damage. After it, 51 were right and 39 gave 500 |
| Packed rows of keys | Those above | 3,000 keys and 3,000 absent ones beside each export. No key was shared |
| SQL on three query nodes, against DuckDB | One helper was paused again and again, while the other was restarted, or once lost its SQL process | 30 queries, with and without faults: limits, offsets, top rows, `DISTINCT`, `ROLLUP`, joins and subqueries. Helpers did 93 parts, and 87 were taken back. A 31st got 413 |

The packing of rows and the pointers' tag 3 were also read. A hint only says what to read early, and the heads in it are checked against the index.

## Wrong guesses

- *`verify` misses lost trunks.* It twice called a tree sound from which I had deleted trunks. But a repair had just dropped them all, and their files were garbage. The script now waits for new ones.
- *SQL's `LIMIT` gives other rows.* A 32nd query summed over a limit with no order, which may give any rows.
- *A lost file shows whether depths vouch for lost nodes.* `recover` refuses such a tree, so nothing is given up.

## Not tried

- An owner that lives through the loss of nodes whose depths it has. Here each exited, as it should.
- Trunks beside merges of higher tiers, since the trees had under 500,000 nodes.
- Windows along the tree in spread SQL, and the death of the node that leads a scan.

## The tour, read by a newcomer

Before it read anything else, the tester explained an append, a path and a takeover from the README and the tour alone. All three agreed with the code, but it had to guess at these, which the tour now says:

- how one fence stops a slot that has two keys;
- what happens to a failed owner's partition that gets no append;
- where the tower of a node that is no entry comes from;
- whether a slot that is "saved" counts before its acknowledgement.

The tour also said that an owner needs every parent's tower, left trunks out, and labelled the levels as "runs" in a picture.
