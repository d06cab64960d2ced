# Paths of many blocks

While the levels lag, a path is read from its blocks. Where lineages are interleaved, those are thousands: after a fast load of `scatter`, the slowest paths had 3,900 to 7,000.

## What was slow

A scratch build ([counters.patch](paths-of-many-blocks/counters.patch)) logged each query's lookups and pieces, and `perf` sampled a query node.

| cause | evidence | change |
|---|---|---|
| Each answer was followed by a plan, which passed all 256 lookups in flight | the plan and its B-tree were over a quarter of a query node's samples | one plan serves all the answers that have come |
| A block was looked up once for each link into it, and always by a future of its own | 9,044 lookups for 3,852 stays | links between those of a trail are not looked up, and cached blocks are taken in the plan's own pass. Now 771 for 7,044 |
| A stay that was found in two parts stayed two pieces. So the steps of a reply ended elsewhere each time, and were encoded again | a story, in which a cold and a warm reply differ | the whole stay comes first |
| A query kept the manifest that it began with. It waited up to 27 s for a place, and then decoded blocks that had long been sorted | the slowest 2% had 280,000 nodes in blocks, while new queries had 4,000 | after 128 blocks it goes on with the newest manifest |

In the story of the last, a path of 1,000 blocks reads 0.42 to 0.55 MB, where it read 1.16 to 1.20.

## The gain

**The first byte comes twice as soon, but the p99 is still over 20 s.** These are single runs on 8 cores. Queries begin as soon as a fast load ends, and the query nodes get about two cores:

    journal/compare-reads PROGRAM 7 scatter,--nodes,8M,--rate,600k,--writers,1600,--queriers,100,--settle,0,--seconds,25,--memory,4GiB

| first byte's p99 and p99 in s, and queries a second | `scatter` | `relay` |
|---|---|---|
| 0.9.0 | 25, 31, 8 | |
| f34497fd, for 30 s | 26, 37, 6 | 35, 39, 2 |
| f34497fd with the counters | 31, 32, 42 | |
| with the first three changes | 19, 22, 35 | 28, 32, 8 |
| with all four, and with segments in Arrow | 15, 24, 32 | 16, 31, 10 |

The rates differ sevenfold between like runs, so they show no gain. The resolver has left the top of the profile, where ZSTD is now. The first three changes were not measured apart.

## What stands in the way: paths in short pieces

**A warm p99 of several seconds in interleaved shapes comes when queries begin before the merge at rest.** Nothing else that was tried gave one. In these like runs of `relay` on 8 cores, chance decided whether that merge
was done within the 15 s of `--settle`. The load's CPU and stored bytes show which it was. The options are those of [the next section](#against-090).

| | merged: warm p99 in s, a query's CPU in ms, and its reads | not merged |
|---|---|---|
| 0.10.0 | 0.48, 8.2, 2.4; 0.36, 7.0, 2.5 | **6.5**, 25, 6.5 |
| f34497fd | 0.45, 7.6, 2.5 | **1.9**, 21, 4.9; **1.2**, 20, 3.4 |

So the fixes of memory since 0.10.0 add no reads that these runs can show. The pair of runs that suggested it had trees of their own, and may have differed in the same way.

Without that merge a path is about 430 pages of rows. Each query node decodes and encodes those once for each lineage and filter, at 0.2 to 0.4 s of CPU a path. That is about 36 s of CPU for the 20 lineages above, so
with two cores no resolver gets their p99 under 15 s. In `relay` it ended with the first usual merge, after a minute of appends. **This is not fixed.** It needs copies of such paths sooner, or cheaper encoding of rows.

## Against 0.9.0

One run each on 8 cores, with the same generator and the same rate. The new build is f34497fd with the first three changes. Other programs kept the machine's other cores busy.

    journal/compare-reads PROGRAM 11 SHAPE,--program,NODES,--nodes,6M,--rate,300k,--writers,800,--queriers,50,--settle,15,--seconds,15,--memory,3GiB

| 0.9.0, and new | warm p99, ms | queries a second | cold p99, ms | cold reads |
|---|---|---|---|---|
| `scatter` | 247, **278** | 597, **513** | 714, **738** | 63, 39 |
| `beam` | 360, **413** | 337, **322** | 1,066, 877 | 60, 40 |
| `hops` | 467, **480** | 279, 299 | 1,248, 792 | 50, **58** |
| `sleepers` | 355, 291 | 433, **406** | 1,284, 814 | 75, 48 |
| `islands` | 426, 364 | 376, 418 | 1,280, 666 | 62, 37 |
| `late` | 456, 404 | 331, 401 | 582, 373 | 33, 18 |
| `trickle` | 455, 174 | 525, 720 | 592, 531 | 46, 37 |
| `rerun` | 472, 259 | 298, 487 | 729, 351 | 43, 15 |
| `shuffle` | 1,007, 294 | 184, 460 | 1,670, 697 | 67, 37 |

`late` took at most 7 rounds at its p99. Its 35 rounds and 5,700 reads are what levels that lag cost in any shape: the slowest paths above took 40 to 60 rounds.

On 32 cores, 0.9.0 and f34497fd took turns with 900,000 nodes a second offered, for 20 s:

| 0.9.0, and f34497fd | taken, M/s | warm p99, ms | queries a second | cold p99, ms |
|---|---|---|---|---|
| `relay` | 0.7, 0.9 | 855, 483 | 583, 697 | 1,676, 978 |
| again | 0.7, 0.9 | 1,017, 703 | 664, **481** | 1,975, 1,091 |
| `scatter` | 0.9, 0.9 | 324, **371** | 1,009, **903** | 1,119, 895 |

So `scatter` was about a seventh slower in both places, at the same or less CPU for a query. The compact nodes took more of the shared cores, which may be why. Segments in Arrow came after these runs.

## Why a path's cost grows for minutes

In `search` at a quarter of the rate, lean paths went from 0.07 to 3.7 reads each in 105 s. Their blocks stayed at four, and their pieces in pages rose from 2 to 8.5. A new lineage has a few nodes in every window, so it
takes about one read for each until the windows are merged. A quarter of the reads, and of the rounds, came after the path was found: a page's outline was cached, and its frame was not.

## What lost

**Windows that end at the same time in all partitions** ([patch](paths-of-many-blocks/even-windows.patch), which is switched on by `EVEN=1`, and on which no test has run). It should have kept a path from going back and forth between two windows.
After the fast load above, paths had as many pages with it as without: 188 against 184 in `scatter`, and 188 against 205 in `relay`. The p99s were 29 and 31 s, against 24 and 31. One run without the merge at rest still had 4.4 s.
Why its chains stayed short was not traced. It cuts a run by interpolating the times of its slots, which may be too coarse.

## Wrong guesses

- *Ragged ends of windows multiply the reads of live paths.* With one partition, which has none, `search` made 2.5 reads a path after 75 s, against 2.3 with eight.
- *The slow paths were slow because of their reads.* The slowest 2% took 28 s with 10 reads.
