# Levels against windows and cells

**The levels ship.** Heavy-path windows had less lag in five of six shapes, needed a sixth to three quarters of the
reads for an older leaf, and stored less where all is trunk. But they lose in *search*, the user's own shape, took 7 to
9 GB on a node that has 4 GiB, and have no upper levels for a large tree that is all trunk. Sharding by cell gained nothing.

The levels measured here are the first version, `fa1a950`. [levels.md](levels.md) has what became of them.

## The problem

One node built all of a tree's packs, and fell behind without end in *rerun*, *shuffle* and *scatter*. Any replacement
has to let every compact node build, at a cost for each node that does not grow with the backlog.
[An earlier trial](packs-against-heavy-paths.md) favoured heavy paths, but never ran beside writers. So each design was
built into the engine, and served the benchmark's queries during appends. Every answer was checked, and none was wrong.

## The options

**Packs** are 0.2.0, `7ae5ccb`.

**Levels** copy trunks only. A job takes the marks of a time window, climbs from them, and pulls their blocks in bulk.
Levels 8, 10 and 14 are tables of spans. About 1,600 lines, besides the tables.

**Windows**, in [windows/](windows/src/windows/mod.rs), copy every node once and then prune. About 1,700 lines.

- One compact node cuts all the logs at their ends, every 3.6M nodes or 4 s. The jobs go round the compact nodes.
- A job reads its slots whole, and stores the nodes in preorder, heaviest child first, with a paged locator from id to
  position. A block lists the ranges above it, so one read gives a path's way through the window.
- A root has **exits**: its position in each earlier window of its group of eight. So a group is read side by side.
- Eight windows make one of the next tier. It keeps the ancestors of the following window's roots, and the chains that
  pass through 4 windows or 24 blocks. If that is three quarters of the nodes, it keeps all.
- Windows of tier 1 then go. Their dead ends are read from blocks.

**Cells**, in [cells/](cells/src/levels/build/shuffle.rs), change the levels' lowest builder. A window's job plans the
spans, and eight mappers each write one file of pieces, sorted by shard. Each of four shards, by the hash of the cell, is
then a job for any node, which reads one range of each file. This is only the distinguishing part of the proposal. The
mappers run inside the window's job, they still pull their blocks, and the upper levels are not sharded.

## Method

    git switch --detach be48e35     # for cells: fa1a950, and cells in place of windows
    git apply JOURNAL/windows/engine.patch && cp -r JOURNAL/windows/src crates/engine/
    cargo build --release
    JOURNAL/compare-shapes BENCH target/release/rootline shuffle

`JOURNAL` is a copy of this folder, and `BENCH` a `rootline` of `8551269` or later. The script loads 30M nodes, 400,000
deep, and runs 1.5M nodes/s from 4,000 writers with 200 queriers for a minute. It then restarts the cluster, and asks 12
cold queries and one cold burst during further appends. There are two nodes of each role with default settings, and the
stand-in store has its `s3` profile. All share an otherwise idle virtual machine with 32 cores of an AMD EPYC.

**Each cell is one run**, and reads and rounds are medians of six queries. Packs and windows alternated on one machine,
and the levels and all of *sleepers* ran on a second. The levels ran under their own commit's benchmark and client, whose
replies were 3 to 9 times smaller, so their latencies are not like for like. Trust differences of a half, not of a tenth.

## Results

Lag in seconds: the most in each quarter of the minute, and in brackets at the end of the cold queries, about a minute later.

| | packs | windows | levels |
|---|---|---|---|
| search | 7, 12, 13, 13 (10) | 5, 4, 8, 7 (3) | 5, 8, 8, 9 (7) |
| islands | 7, 18, 18, 17 (13) | 8, 10, 10, 9 (6) | 6, 10, 10, 11 (8) |
| rerun | 11, 18, 25, 29 (**66**) | 8, 4, 9, 8 (4) | 15, 23, 11, 13 (10) |
| shuffle | 12, 28, 37, 54 (**85**) | 11, 11, 20, 13 (9) | 13, 24, 24, 24 (**39**) |
| scatter | 11, 26, 38, 51 (**81**) | 8, 13, 16, 27 (**32**) | 10, 17, 22, 37 (**85**) |
| sleepers | 7, 11, 16, 17 (10) | 5, 11, 10, 12 (3) | 7, 9, 9, 9 (7) |

The windows' lag includes the wait for their upper tiers. Below, every cell is **packs / windows / levels**.

| | p99 warm, ms | p99 of a cold burst, ms | p99 of acknowledgements, ms |
|---|---|---|---|
| search | 170 / 352 / 153 | 355 / 578 / 395 | 237 / 233 / 235 |
| islands | 369 / 334 / 364 | 1,178 / 828 / 938 | 249 / 235 / 243 |
| rerun | 451 / 363 / 462 | 436 / 429 / 734 | 236 / 239 / 1,599 |
| shuffle | 641 / 1,117 / 795 | 934 / 944 / 1,497 | 2,229 / 1,185 / 3,267 |
| scatter | 554 / 717 / 479 | 1,075 / 1,337 / 1,306 | 418 / 245 / 441 |
| sleepers | 621 / 673 / 585 | 1,156 / 1,378 / 1,131 | 243 / 240 / 241 |

| one cold query | reads, older leaf | rounds | reads, fresh leaf | rounds |
|---|---|---|---|---|
| search | 96 / 49 / 68 | 6 / 5 / 7 | 208 / 161 / 189 | 7 / 7 / 8 |
| islands | 164 / 43 / 77 | 8 / 5 / 7 | 290 / 157 / 200 | 9 / 6 / 8 |
| rerun | 75 / 39 / 66 | 8 / 5 / 6 | 127 / 96 / 131 | 9 / 7 / 9 |
| shuffle | 185 / 45 / 167 | 9 / 6 / 9 | 277 / 174 / 369 | 10 / 9 / 10 |
| scatter | 69 / 44 / 85 | 6 / 5 / 6 | 131 / 98 / 118 | 7 / 6 / 7 |
| sleepers | 313 / 46 / 278 | 6 / 6 / 16 | 157 / 350 / 247 | 6 / 6 / 8 |

| compaction | µs a node, in the load | beside the queriers | bytes per body byte | peak memory, GB |
|---|---|---|---|---|
| search | 0.9 / 1.0 / 0.7 | 1.8 / 2.7 / 1.9 | 0.55 / 0.58 / 0.50 | 1.8 / 3.7 / 1.3 |
| islands | 3.3 / 1.3 / 3.9 | 4.1 / 3.4 / 3.6 | 1.27 / 0.83 / 1.25 | 3.0 / 7.1 / 2.4 |
| rerun | 3.8 / 1.3 / 4.7 | 4.9 / 3.7 / 4.8 | 1.19 / 0.90 / 1.73 | 3.8 / 7.7 / 2.6 |
| shuffle | 4.2 / 1.4 / 4.6 | 4.0 / 5.4 / 4.8 | 1.34 / 1.15 / 1.34 | 3.9 / 8.3 / 2.8 |
| scatter | 3.9 / 1.4 / 4.6 | 2.7 / 5.2 / 2.7 | 1.09 / 0.93 / 1.12 | 3.8 / 9.1 / 1.7 |
| sleepers | 3.1 / 1.5 / 3.8 | 2.7 / 3.2 / 2.8 | 1.10 / 0.84 / 1.13 | 2.7 / 6.9 / 2.0 |

The load flatters the windows, since 30M nodes fill at most one group, so it is mostly tier 1. A design that lags has not yet
spent all its CPU or its bytes.

### The other shapes

These ran on a busy machine (load average 70 to 270), with 10M nodes of history, 20 queriers and phases of 18 s. Only
their counts are given, from the phase `cold-live`.

| | µs a node | bytes per body byte | reads, older leaf | rounds |
|---|---|---|---|---|
| comb | 0.9 / 1.6 / 0.8 | 0.44 / 0.55 / 0.44 | 56 / 35 / 33 | 6 / 5 / 6 |
| old-forks | 0.8 / 2.0 / 0.7 | 0.44 / 0.64 / 0.45 | 70 / 80 / 39 | 6 / 6 / 6 |
| backtracking | 1.1 / 1.4 / 1.1 | 0.58 / 0.59 / 0.56 | 61 / 61 / 57 | 6 / 10 / 7 |
| wide | 1.1 / 2.1 / 1.4 | 0.43 / 0.59 / 0.43 | 64 / 34 / 36 | 5 / 5 / 6 |
| trickle, at 16,000 nodes/s | 37 / 54 / 24 | 1.98 / 0.89 / 1.76 | 48 / 38 / 62 | 6 / 5 / 6 |
| hubs | 1.1 / 1.9 / 1.2 | 0.39 / 0.55 / 0.39 | 113 / 66 / 118 | 6 / 7 / 10 |

On the idle machine, the levels had a lag of 8 s in *hubs* and a p99 of 190 ms, and a cold query took 11 to 14 rounds.

### Cells

On the same busy machine, which kept neither side at the full rate in every run. CPU and bytes are the load's, which
both sides finished. Each cell is **cells / levels**.

| | µs a node | GB written | busiest of four shards |
|---|---|---|---|
| search | 0.46 / 0.35 | 0.66 / 0.65 | 30% to 44% in the load, about 70% live |
| islands | 2.8 / 2.4 | 1.8 / 1.5 | 27% in the load, 34% to 44% live |
| shuffle | 3.1 / 2.6 | 3.0 / 2.6 | 27% in the load, 33% live |
| rerun | 2.3 / 2.5 | 1.3 / 1.7 | **97%** |

The shuffle is one more pass of compression, and cost a fifth to a third more CPU in three shapes. It buys nothing that
the levels lack, since time windows already spread the work evenly. In *rerun* the two sides made different numbers of
copies (1.04 against 1.79 bytes per body byte), which was not traced. There one cell takes nearly everything, where
the model had said 46%. Even live *search* has a hot cell, since all its rollouts descend from the history's end.

The mappers' log showed a fault of the levels themselves. In live *shuffle*, 13 jobs in a row each copied 6M nodes whose
distinct payloads took 2 MB, which is about 80,000 nodes. The likely cause is that each lineage's first span repeats the
trunk above its fork.

## What failed, and wrong guesses

- **"A window's cost does not depend on the shape."** It does for tier 1, within a half. But the tier above copies
  everything again where all is trunk, and roots are dear: in *shuffle* a window's locator and roots took up to 35 MB,
  against 2 MB in *search*.
- **"Each window is an independent job."** Only without exits, and a path then enters one window after another. With
  them a job waits for the one before. In *shuffle*, on the busy machine, that chain took longer than a window lasts, and
  jobs grew from 3 to 8 s. A job now gives up its exits after 3 s.
- **"Fewer reads make faster queries."** In *search* the windows served 2,000 queries a second and the packs 4,400,
  though a cold one read half as much. A profile was flat. The likely cause is that pieces of mixed blocks are decoded and
  encoded for every query, where a whole pack is sent from the cache.
- **"Most of a bushy tree is dead within a group."** A group of 22M nodes of *search* kept 16%.
- **A trunk measured in nodes.** With chains of 2,048, a dead end could be too short to keep and still cost 434 reads for all events.
  The rule now counts blocks.
- **Cutting at the manifests' floors** was dropped before it was built. They differ by 2 s between partitions, and a live
  parent is half a second old, so a path would zigzag between two windows.
- **Pushing every node to its cell**, as proposed, was not built. A thin entry has no tower, so in *scatter*, *rerun* and
  *shuffle* seven entries in eight do not know their cell. And it starts with the windows' pass over all nodes.
- **No design reaches 100 reads for a fresh leaf** in most shapes. Windows need 45 for an older one, so the rest is spent
  on the newest nodes, in the logs and the small runs.

## Decision

The benchmark's trees are too small to show the windows' main fault. A job holds its whole input, so groups of over 64M
nodes are not merged. In a tree that is all trunk, that leaves one window for each 30M nodes: 1,000 of them at 30
billion, each with a piece of every path. The cure is to split a group by subtree and to key the upper tiers by the
skiptree, which is the levels again, with a copy of every node under them. Already at 30M nodes a job needs twice the
node's memory. And where most nodes are dead ends, as the user's are, that copy makes compaction 1.3 to 3 times as dear.

Two things are worth taking over. The windows store less where all is trunk because a copy goes once a higher one holds
it. And exits keep a slow lineage at 6 rounds, where the levels took 16.
