# Letting campaigns end: close, prune and retain

## The problem

The user adds 130 billion nodes a day, and in a trial campaign 72% of the nodes lay on no crash's path. The only way to shed them was to copy
the wanted paths into another tree. That changed every id, so links in tickets died, and a script that copied nothing and then dropped the tree exited with 0.

## What is stored

Version 8 of the descriptor adds a `Life`: the creation time, whether appends are open, the policy, the pruning under way, and the past ones.
It is a new version and not a trailer, since an older node that passed it over would take appends to a closed tree.
A closed tree stays `Live`, so none of the code that asks whether a tree exists had to change.

## Close

The descriptor says `Closing`, each partition's open epoch is ended, and the descriptor says `Closed`. The manifests need no flag. A takeover reads the descriptor after it has
sealed its manifest, so it either sees `Closing` or has a seal that the closer breaks.

A closed tree has no owners. Any node answers a writer from what is stored, after it has finished the close itself. So a saved batch whose reply was lost still gets 200,
and `closed` always means that the batch is not saved. There is no reopening, since pruning depends on that.

## Prune

| decision | chosen | not chosen, and why |
|---|---|---|
| Where the kept nodes go | A new incarnation. Caches, tokens, the retry of a query and the collection of a dropped tree all go by that id already | A generation inside the tree's folder, which every key and cache would have had to learn |
| Gaps | Blocks list their gaps, and small neighbours are joined across them. A gap's ids read as empty roots, so only the few readers that list a block's nodes had to change | Cutting a block at its gaps, which was built first. See below |
| Marking | Tasks reduce each run to chains of 24 bytes. One leader follows those from the newest run to the oldest | Rounds of jobs that exchange bitmaps through the store. A path that changes partition at every step needs a round for each few steps. A path query for each crash holds all their union in one node |
| Sharing the work | Tasks on the crew that also builds the levels. Each rewrite stores its result under a hash of its input, so a new leader marks again and finds them done | Claims in a manifest, or a checkpoint of the marking. Either needs a stored format, and marking is the cheap part |
| Parents in much older runs | Their ids are sorted by run, through the files' indexes, and spilled to the store | A compressed bitmap would take a tenth of the memory, but still grow with the tree. Pages in the order of ids would be read again for each of thousands of streams |
| `removed` | An index row for each stream in each file says which ids were saved | A seal at each stream's end, which a task cannot know without a lookup for each stream |
| Archive and levels | The usual jobs build them in the staged incarnation before the switch | After the switch, deep paths would be slow for minutes |
| Bugs | Counted again if all crashes are kept, and otherwise stored first | |
| Causes | The replies for the 32 largest bugs are stored first, as JSON | Keeping the 1,500 controls and their runs, as first designed. In a small tree that keeps nearly everything, and users could not predict what stays |

Pruning a tree that is still written was never an option: an append may name a parent that is being removed, from any owner's cache. Deleting whole files frees nothing,
since kept nodes lie in nearly all of them.

Three checks stand between a bug and a loss. A rewrite compares each old block with its sum, and decodes each new block to compare payloads, parents and depths.
A sweep must meet as many nodes as the manifests count. And the finished copy is read back and swept again, which must find every parent and keep every node.

Clocks only order the runs. If they were wrong, a parent is needed after its run has left. It is spilled like any other, and the sweep starts again with a wider margin, until a pass keeps nothing new.

The leader holds about two runs' outlines for each partition, and about 100 bytes for each run of the tree, which is 8 MB at 30 billion nodes. If the outlines of one moment pass a quarter of its memory, the pruning fails and removes nothing.

## Retain

The cluster's time never steps back, but it can step ahead for good, and so can the store's. So no difference of two timestamps decides.
The keeper counts the tree's nodes, waits on its monotonic clock, counts again, and adds the wait to the descriptor. That costs 64 swaps in a policy's time, or one an hour.
It closes the tree first, and counts once more. If an append got in, the tree stays closed and the time starts again.

## The first design, which cut blocks at their gaps

An earlier form of `scripts/measure_pruning.sh`, with `--depth 50k --writer-changes 100 --writers 400`, a key on every node, two compact nodes of 2 GiB, and S3's latencies. These are **single runs** on a 32-core machine
whose load average from other work was about 150, so CPU times say more than wall times. Each time includes a final wait of 6 s for other nodes' caches. The levels were still built without the exchange.

| shape, nodes | kept kinds | nodes kept | bytes kept | ratio | dry run | prune | CPU | peak of each node |
|---|---|---|---|---|---|---|---|---|
| `search`, 10.7M | crash | 1.58% | 3.82% | **2.42** | 2.4 s | 13 s | 2.4 s | 241, 359 MiB |
| `search`, 41.9M | crash | 1.51% | 3.00% | 1.98 | 3.4 s | 18 s | 8.8 s | 498, 442 MiB |
| `search`, 10.7M | crash, fault | 37.2% | 56.4% | 1.52 | 2.4 s | 19 s | 11 s | 577, 557 MiB |
| `old-forks`, 10.1M | crash, fault | 32.2% | 43.1% | 1.34 | 1.2 s | 17 s | 9.0 s | 535, 499 MiB |
| `shuffle`, 10.1M | crash | 21.8% | 45.2% | **2.07** | 11 s | 56 s | 43 s | 1,030, 959 MiB |

Against the targets:

- **Bytes within twice the share of nodes:** met in three runs, and missed in two. The likely causes are that kept nodes are the trunks, which the levels store again, and that in `shuffle` every kept node becomes a block.
  For the same reasons the dry run's estimate of the kept bytes is too low by that ratio.
- **Faster than it was written:** at the brief's 1.5M nodes/s the largest tree takes 28 s to write, and it took 18 s to prune. From the first row to the second, 31M more nodes took 5 s more. The trees of 10M nodes miss it, since about 10 s are fixed.
  `shuffle` would miss it at any size with two compact nodes.
- **Memory that does not grow:** not shown. The peak rose from 359 to 498 MiB with four times the nodes, and trees this small do not fill the tasks' budgets. A unit test shows constant memory for the marking alone.
- **A billion nodes** were not tried.

## The second design: blocks with gaps

Bytes for each node, in trees of 10M keyed nodes that were pruned to their crashes. `rootline inspect` gave the parts.

| | topology | digest | events | keys | index and rows | levels | all, over the whole tree's |
|---|---|---|---|---|---|---|---|
| `shuffle`, whole | 10 | 0.4 | 26 | 16 | 18 | 111 | |
| cut at gaps | 63 | 106 | 112 | among the events | 37 | 90 | 2.25 |
| with gaps | 13 | 1 | 28 | 17 | 18 | 86 | **0.91** |
| `search`, whole | 2 | 0.5 | 26 | 16 | 18 | 8 | |
| cut at gaps | 7 | 8 | 43 | 16 | 20 | 73 | 2.37 |
| with gaps | 1 | 1 | 28 | 17 | 18 | 111 | 2.50 |

Cutting left 1.4 nodes in a block of `shuffle`, and so small a block repeats all its nodes in its digest. With gaps, a kept node takes 4 to 11% more in the runs than it did before.
The compact nodes' CPU time for `shuffle` fell from 65 s to 40 s in a debug build, although the second figure includes finding the causes.

The levels of the pruned `search` tree grew from 73 to 111 bytes a node. That was not traced. The trees had different salts, and 14 spans of the top level make a third of those bytes, so chance may be the cause. But a second run also had over 110.

### At scale

Single runs of `COMPACT=4 scripts/measure_pruning.sh` on an otherwise idle 32-core machine, with S3's latencies and 2 GiB for each compact node. The last three trees ran side by side.
The load had a store with no latency, so it was faster than the brief's 1.5M nodes/s. Each pruning includes a final wait of 6 s.

| tree | written in | kept kinds | nodes kept | bytes kept | ratio | pruned in | CPU of each node, s | highest peak |
|---|---|---|---|---|---|---|---|---|
| `search`, 1,033M, few keys | 216 s | crash | 1.32% | 3.88% | **2.95** | 42 s | 66, 55, 64, 89 | 1,328 MiB |
| the same | | crash, fault | 37.2% | 51.9% | 1.40 | 105 s | 275, 278, 297, 274 | 1,767 MiB |
| `search`, 206M, few keys | 60 s | crash | 1.58% | 5.22% | **3.30** | 26 s | 27, 20, 27, 44 | 1,068 MiB |
| `search`, 106M, keyed | 38 s | crash | 1.47% | 3.17% | **2.16** | 23 s | 10, 11, 10, 21 | 898 MiB |
| the same | | crash, fault | 37.2% | 44.3% | 1.19 | 32 s | 50, 39, 38, 38 | 1,209 MiB |
| `shuffle`, 40M, keyed | 52 s | crash | 21.4% | 17.2% | 0.81 | 40 s | 21, 22, 24, 79 | 1,581 MiB |

The script's time ran out before the second pruning of the tree of 206M nodes had reported. A tree of 62M nodes, pruned to crashes and faults on a busy machine, peaked at 1,346 MiB.

- **Faster than it was written, by all nodes together:** met. The leader does more, since it also finds the causes.
- **Bounded memory:** the peak rose by a third for 17 times the nodes, and stayed within `--memory`. None of these had enough far parents to spill. A tree of `old-forks` with 90M nodes, on two compact nodes of 128 MiB, spilled three times and kept its paths. Those nodes peaked at 197 and 164 MiB, and had no room for the causes.
- **Bytes within twice the share:** met where a fifth or more is kept, and **missed where only the crashes of a search are**. Those paths are all trunks, which the levels store two or three times. They cost as much before the pruning, but then most nodes were dead ends.

One option would meet that target: no levels for the last few thousand nodes above each kept leaf. It was not built. By estimate it frees another 2% of the original bytes, and adds about ten rounds to every cold path, which is the main job.

The shape `old-forks`, pruned to crashes and faults, should spill at about a billion nodes. That is the next run to make.

## Copying a pruned tree's paths once

The levels of a pruned search held a kept node nearly three times. A live tree needs that, since its paths come a few seconds at a time. In a pruned tree all paths are known at the start, so the lowest level can make long copies at once, and the others need only list them.

1. A job's shares are ranges of depths, and not of ids. A copy goes on through a fork, along the branch that goes deepest. The higher levels make do with copies that are a quarter as long as usual.
2. A short span may list as many copies as a usual one, and no kind is stored a second time.

These are single runs of `COMPACT=4 scripts/measure_pruning.sh` with `--writer-changes 400`. The rows of step 1 come from an idle machine and other trees of the same size, whose ratios before were 3.03 and 2.04. The others come from a busy machine, those of step 2 from a debug build.
The parts of each step were not measured apart.

| tree, and kept kinds | | MB in levels 8, 10 and 14 | ratio | mean rounds and reads of 40 paths: rare kinds; logs; all |
|---|---|---|---|---|
| `search`, 206M, few keys: crash | before | 106, 38, 112 | 3.18 | 3.0, 18; 3.2, 43; 2.9, 25 |
| | step 1 | 116, 1.4, 15 | 2.12 | |
| | both | 103, 0.1, 0 | **1.84** | 2.9, 8; 3.2, 19; 2.9, 13 |
| the same: crash, fault | before | 534, 275, 356 | 1.40 | 3.4, 20; 3.6, 55; 3.7, 43 |
| | both | 513, 0.7, 12 | **1.16** | 3.1, 13; 3.5, 36; 3.4, 29 |
| `search`, 102M, keyed: crash | before | 88, 45, 52 | 2.04 | 2.8, 22; 2.9, 36; 2.6, 26 |
| | step 1 | 98, 1.7, 5.2 | 1.47 | |
| | both | 87, 0.1, 0 | **1.35** | 2.7, 13; 2.8, 18; 2.5, 10 |
| `search`, 10.7M, 50,000 deep, few keys, two compact nodes: crash | before | 5.4, 1.0, 2.8 | 2.62 | 2.2, 6; 2.8, 16; 2.7, 13 |
| | both | 5.4, 0, 0 | **1.94** | 2.2, 5; 2.6, 10; 2.7, 10 |
| `shuffle`, 24M, keyed: crash | before | 831, 15, 1,283 | 0.89 | 3.5, 57; 4.1, 89; 4.0, 80 |
| | both | 863, 0.7, 0.2 | **0.57** | 3.1, 83; 3.4, 96; 3.3, 90 |
| `old-forks`, 31M, few keys: crash, fault | before | 26, 0.1, 0 | 1.21 | 2.4, 10; 3.1, 18; 3.2, 17 |
| | both | 16, 0, 0 | **1.18** | the same |

Paths took 0.06 to 0.17 s on average, before and after. I expected more reads, as `shuffle` has. `search` has fewer, probably since all paths now share one copy of the trunk in the cache. The first path for logs does make more: 181 in place of 127 in the first tree, and 233 and a round more in place of 154 in the second.
A query for one common kind must also be decoded once, where it was sent as stored. That was not timed under load.

The runs and one copy take nearly twice the share by themselves, so without keys there is little margin. The billion nodes were not pruned again.

| not built | why |
|---|---|
| No copies in the lowest level | Most kept nodes lie on branches of about a thousand nodes, which only that level holds |
| Deleting lower copies that higher ones cover | A branch needs them from its fork up to the next node of the higher level |

## Causes that do not fit

A leader with too little memory or time used to store fewer causes or none, and only logged that. The pruning now fails and removes nothing. Each bug gets the time of one query, where all shared that before.
The benchmark's `search` is refused at 128 and 512 MiB, and pruned at 1 GiB. A field in the result would have told the user only after the loss. No option prunes without the causes, so a tree with more signatures than its compact nodes can count needs rules or more memory first.

## Wrong guesses

| guess | what happened |
|---|---|
| The switch can always wait for the levels | A seed damaged their manifest in the copy, and the pruning never ended |
| Stored bytes fall in step with the nodes | A kept node takes 1.3 to 2.4 times the average |
| A parent that is needed at the end of two passes is lost | In the second pass it had been kept, and its child then asked for it again. A story with a clock set back by a day got `corrupt` for a sound tree |
| A leader that still serves is still at work | It had failed once, and by its retry another node was the keeper. That one waited for it for ever. A random seed found this |
| A new keeper learns of a pruning from its sweep | With 194 trees that took over two minutes. Now every node that has the tree open tells it |
| The leader can ask for a tree's bugs like any function | Outside the admission's loop, a large answer was refused on every try |
| The usual search finds the files of attempts that lost | Only the partitions with jobs were visited, and a later leader's files had numbers that the manifest had not reached |
| A refused create means that the object is there | It may have clashed, and then the check of the copy found no findings |
| The copy can be checked while it is compacted | A spill goes by files, so after a merge it sent a parent to the wrong run, and the check called that lost. The check now waits for the merges; the times above are from before that |
| Only listings assume that a stream has no gaps | An export by ids checked only the first and the last of each stream |
| Blocks with gaps need only a new kind of chain | Thresholds went by a block's ids and not its nodes. Keys then stayed among the events, and the runs were a fifth larger |

## Accounting

| part | choice | rejected |
|---|---|---|
| Named tokens | `name=` on the token's line | A hash of an unnamed token in the log. It would give weak tokens away |
| A line for each drop, mark and change of rules | One before the change and one after, in the node's log, outside its limit on lines | Only one after: a drop takes effect although its client hangs up or its store's reply is lost. An object in the store for each change would survive a stalled log, but needs a reader and its own retention |
| `trees --long` | The command describes 16 trees at a time. A description now has `last_write_ms` | One call for all trees, which would hold one node's admission for thousands of reads |
| `backup --all` | One tree after another, going on past failures | Side by side. One backup already fills the link |
