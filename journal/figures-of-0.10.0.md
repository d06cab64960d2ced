# The figures of 0.10.0

**The question.** Most changes of this release had not been timed. Does it meet its targets, and is it faster than 0.9.0?

Most targets are missed. A cold burst reads half as often, and in `relay` it is a third to a half shorter. The warm p99 of `search` cannot be told from that of 0.9.0.
Three things are worse: `search` answers 6% fewer queries a second, `old-forks` 14 to 19% fewer, and in the quieter pair of runs `relay` took fewer appends. **No answer was wrong.**

That summary is of the first runs. [Those of the final engine](#the-final-engine) came later, and are no better. [The last section](#what-stands-in-the-way) goes through the missed targets.

## Method

The machine is a virtual one with 32 AMD EPYC cores, and ran nothing else. *Stolen* is how long its cores waited for their host during a run.
The builds are `cargo build --release --locked --no-default-features --bin rootline`. 0.9.0 is f67a216a. 0.10.0 is 4676fe27 for `search`, and b0be02a4 for the rest.
So the fixes up to bda63852 are not in these runs. They change when a tree merges at rest, how many indexes a query reads ahead, and when a log's check is answered.

Each run loads 20 million nodes with keys, 400,000 deep. Then 4,000 writers offer 1.5M nodes/s beside 200 queriers whose caches are off, and one cold burst follows.
Each program ran its own benchmark, so the load's generator differs too. Every run is listed, in the order in which its table's runs were made. Misses of 0.10.0 are bold.

## Against 0.9.0

    ROOTLINE_PATH_CACHE=off PHASES=mixed,burst-mixed journal/compare-reads target/release/rootline 5381 search

`search` was measured for 15 s. The others ran as `relay,--seconds,20` and `old-forks,--seconds,20`, and time allowed only two pairs of each.
Times are in seconds. CPU is the query nodes' for one query. Cold reads are those of one query.

| `search` | stolen | M/s | ack median, p99 | warm median, p99 | queries/s | CPU ms | cold p99 | cold reads | ack p99 in the burst | worst lag |
|---|---|---|---|---|---|---|---|---|---|---|
| target | | 1.5 | 0.12, 0.25 | p99 0.3 | | 7 | 0.5 | | | 15 |
| 0.9.0 | 29 | 1.5 | 0.24, 0.42 | 0.23, 0.53 | 797 | 9.5 | 0.64 | 25 | 1.00 | 12 |
| 0.10.0 | 45 | **1.4** | **0.25, 1.75** | 0.25, **0.48** | 745 | **9.9** | **0.59** | 11 | 2.41 | 13 |
| 0.9.0 | 49 | 1.5 | 0.24, 0.40 | 0.23, 0.55 | 794 | 9.5 | 0.64 | 26 | 0.96 | 12 |
| 0.10.0 | 27 | 1.5 | **0.22, 0.37** | 0.25, **0.49** | 753 | **9.9** | **0.57** | 11 | 0.40 | 15 |
| 0.9.0 | 24 | 1.5 | 0.23, 0.39 | 0.22, 0.38 | 870 | 9.3 | 0.62 | 27 | 1.30 | 12 |
| 0.10.0 | 15 | 1.5 | **0.23, 0.41** | 0.25, **0.43** | 774 | **9.7** | **0.50** | 11 | 0.42 | 15 |

The medians of the warm p99 are 0.48 against 0.53, which lies inside the range of 0.9.0. The cold p99, the warm median and the rate of queries lie outside it.
The compact nodes used 1.2 to 1.4 cores, against 0.7 to 0.8, and the ingest nodes 7.0 to 7.3, against 6.8 to 7.4.

| `relay` | stolen | M/s | ack median, p99 | warm median, p99 | queries/s | CPU ms | cold p99 | cold reads | ack p99 in the burst | worst lag |
|---|---|---|---|---|---|---|---|---|---|---|
| target | | 1.5 | 0.12, 0.25 | p99 0.5 | | 7 | 0.8 | | | 15 |
| 0.9.0 | 1 | 1.4 | 2.1, 3.7 | 0.33, 0.63 | 582 | 17 | 2.27 | 72 | 4.91 | 14 |
| 0.10.0 | 1 | **1.2** | **1.5, 6.0** | 0.29, **0.55** | 659 | **12** | **1.12** | 34 | 0.34 | 13 |
| 0.9.0 | 219 | 1.0 | 4.7, 8.3 | 0.50, 0.95 | 387 | 17 | 2.12 | 71 | 2.75 | 12 |
| 0.10.0 | 17 | **1.1** | **1.4, 6.3** | 0.35, **0.66** | 579 | **13** | **1.47** | 40 | 0.50 | 13 |

The second run of 0.9.0 lost so much time to the host that it shows nothing in favour of 0.10.0. So [committing sooner](heavy-slots.md) has not brought `relay` to the rate.
Its queries ran beside fewer appends than in the first run of 0.9.0. The levels of its load cost 2.7 and 3.0 µs a node, against 8.8 and 6.3.

| `old-forks` | stolen | M/s | ack median, p99 | warm median, p99 | queries/s | CPU ms | cold p99 | cold reads | ack p99 in the burst | worst lag |
|---|---|---|---|---|---|---|---|---|---|---|
| target, as for `search` | | 1.5 | 0.12, 0.25 | p99 0.3 | | 7 | 0.5 | | | 15 |
| 0.9.0 | 9 | 1.5 | 0.23, 0.42 | 0.22, 0.41 | 857 | 10 | 0.52 | 19 | 0.34 | 11 |
| 0.10.0 | 27 | 1.5 | **0.22, 0.38** | 0.28, **0.48** | 694 | **11** | **0.59** | 10 | 0.75 | 11 |
| 0.9.0 | 38 | 1.5 | 0.27, 2.09 | 0.25, 0.64 | 718 | 11 | 0.57 | 19 | 0.36 | 12 |
| 0.10.0 | 48 | 1.5 | **0.24, 0.41** | 0.31, **0.58** | 617 | **11** | **0.52** | 11 | 0.39 | 11 |

0.9.0 holds the rate too, since these parents fit in memory. So the runs **do not test** the [table of old parents](old-parents.md), and show only the costs of this release in that shape.
Ingest took 7.8 and 7.9 cores, against 6.8 and 7.2. The load's levels took 1.4 µs a node, against 0.17, and the tree 1.5 to 1.6 bytes for each byte of its bodies, against 1.1.

## Other shapes

    journal/compare-levels target/release/rootline shuffle --seed 5381 --seconds 25 --phases mixed,burst-mixed

**Each row is one run** of 0.10.0. The targets are those of `relay` for the first two, and of `search` for the rest. The levels' target is 2 µs a node. Dollars are for all requests, the queries' too.

| | stolen | M/s | ack median, p99 | warm median, p99 | queries/s | CPU ms | cold p99 | cold rounds, median and p99 | lag by quarter | levels, µs | $ an hour |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `shuffle` | 16 | **1.11** | **5.0, 8.1** | 0.37, **0.71** | 522 | **13** | **1.17** | 5, 8 | 7, 12, 10, 12 | 1.3 | 10 |
| `beam` | 9 | **1.12** | **1.9, 7.3** | 0.34, **0.90** | 553 | **15** | **1.21** | 7, 10 | 8, 11, 13, 13 | 1.5 | 13 |
| `late` | 13 | 1.50 | **0.26, 2.1** | 0.26, **0.58** | 719 | **10** | **0.53** | 6, 8 | 7, 13, 11, 14 | 0.82 | 6.9 |
| `slow` | 1 | **1.27** | **0.77, 4.7** | 0.22, **0.42** | 872 | **9.3** | **0.58** | 8, 13 | 8, 13, 13, **16** | 0.88 | 5.3 |
| `best` | 4 | 1.50 | **0.23, 1.9** | 0.23, **0.44** | 821 | **9.3** | **0.52** | 8, 11 | 8, 13, 11, 12 | 0.93 | 5.5 |
| `comb` | 36 | 1.50 | **0.22, 0.37** | 0.28, **0.46** | 696 | **11** | **0.55** | 7, 9 | 6, 8, 8, 8 | 0.04 | 5.7 |

- The runs end before the levels' larger merges. So they show neither a flat lag nor the levels' whole cost. In `beam`'s cold burst the lag reached 18 s.
- The hard shapes `late`, `slow` and `best` are read about as fast as `search`. The 35 rounds that `late` [once took](cells-against-spans.md#other-shapes) did not recur.
- **Slow acknowledgements go with slow writes of slots.** Those took 96 ms on average in `comb`, 129 in `best`, 141 in `late` and 227 in `slow`, which lost almost no time to the host. Whether the stand-in store or the owners held them up was not traced. Look at that first.
- In `comb`'s cold burst, appends fell to 0.25M nodes/s with a p99 of 1.6 s, and in `shuffle`'s to 0.68M and 2.2 s. A burst lasts only about a second.
- The nodes logged 6 to 36 warnings a run. Only each run's last was read. It was of a peer that did not answer or was unavailable, as the burst's restart would cause.

## New clients, the command line and an import

This is one run of `journal/time-new-clients`, with 27 s stolen.

| | measured | target |
|---|---|---|
| 200 new clients that share a cache on disk, at 1 Gbit/s | median 0.48 s, p99 **8.6 s**; 217 queries a second | p99 0.3 s |
| `rootline path --kinds log` at 100 Mbit/s and 30 ms, nothing held | 0.60, 0.60, 0.59, 0.56 s | |
| the same four leaves with the cache, which the first one fills | 0.62, then **0.22**, **0.21** and 0.15 s | 0.15 s |
| an import of 3,102,840 nodes from Parquet | 8.3 s, or **375,000** nodes/s; 23 s of the importer's CPU | 2M nodes/s |

**The script is too short to show a filled cache.** The folder starts empty, and the warm-up lasts 4 s. The link carried 1.04 MB for each of 1,761 queries, or 1.8 GB, which takes it 15 s.
That equals 200 whole replies. So the p99 is probably that of the first fetches, and the median that of queries beside them on a full link. A warm-up of 20 s would tell, and was not run.

## A rolling restart

    ROOTLINE=target/release/rootline WORK=/dev/shm journal/fleet-table/table.sh 2

A third of nine owners are restarted in turn, as in [the fleet's table](fleet-table.md). It is one run, with both sizes side by side, and **680 s were stolen** in its 188 s. Every answer and count was right.

| trees | longest wait, s; the target is 1.5 | p99 in the calm, s | share of the rate | takeovers | more requests for each; the target is 40 |
|---|---|---|---|---|---|
| 1,000 | **1.6** | 0.35 | 100% | 986 | **82** |
| 10,000 | 1.2 | 0.38 | 99% | 4,251 | **55** |

No second had a p99 over 1.5 s. With 10,000 trees, partitions were still moving back when the load ended, 75 s after the first restart.

## Links, three times

At fdb3a1b5, with seed 6113. The runs at 10 Gbit/s had 6 s of warm-up and 12 s measured. Under a second was stolen in each pair of the first two rows, and 22, 6 and 63 s in the runs of the rest.

| | roofline, s | median, s | p99, s | queries/s | MB a query |
|---|---|---|---|---|---|
| 1 Gbit/s, nothing held | 14.49, 14.32, 14.28 | 14.35, 14.01, 14.02 | 15.75, 15.38, 15.49 | 14 | 9.05, 8.95, 8.92 |
| 10 Gbit/s | 1.448, 1.437, 1.434 | 1.457, 1.429, 1.434 | 1.693, 1.609, 1.657 | 137, 140, 139 | 9.05, 8.98, 8.96 |
| new clients, 4 s after 4 s | 1.22, 1.53, 2.91 | 0.50, 0.31, 0.12 | **6.7, 8.2, 15.5** | 219, 214, 155 | 0.76, 0.95, 1.82 |
| new clients, 10 s after 20 s | 0.38, 0.40, 0.50 | 0.81, 0.75, 0.86 | **1.37, 1.49, 1.52** | 241, 257, 228 | 0.24, 0.25, 0.31 |

The guess above was half right. The 8.6 s were the first fetches. But the median was not held up by a full link: it is *longer* with a filled cache, since all 200 queriers are then at work.
The generator used 394 to 428 CPU seconds for 6,341 to 6,691 queries, which is 62 to 64 ms each, with its checks and its writers. The bytes of a query may include the warm-up's, so the last row's roofline may be too high.

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| `rootline path`, nothing held, s | 0.59, 0.59, 0.58, 0.55 | 0.60, 0.60, 0.58, 0.56 | 0.60, 0.59, 0.57, 0.57 |
| with the cache, which the first fills | 0.63, 0.12, 0.14, 0.15 | 0.63, 0.12, 0.15, 0.15 | 0.64, 0.13, **0.16**, 0.15 |
| the import, s; its CPU | 8.44; 21.4 | 8.71; 21.5 | 8.03; 22.9 |

## Against ClickHouse and LMDB

    journal/peers/run PEERS related

At 0b955b70, which has the engine of fdb3a1b5, with SQL. Three rounds were planned, and time allowed two. Each cell is a burst's p99 in seconds, and every answer was checked.
Earlier comparisons had no unrelated tree, and turned the client's cache off in its place. This one has 200 interleaved lineages. The burst that warms the servers asks for other nodes of the same lineages.

| | stolen, s | ClickHouse, 12 and 200 connections | LMDB, 12 and 200 | one process, 12 threads | 200 threads | 12 processes |
|---|---|---|---|---|---|---|
| related, faults | 23 | 4.16, 6.07 | 4.38, 4.18 | 0.75 | 0.85 | 0.43 |
| | 18 | 3.42, 4.36 | 3.38, 3.80 | 0.66 | 0.73 | 0.39 |
| related, all | 23 | 20.9 | 4.68 | 0.91 | 1.02 | 0.63 |
| | 18 | 16.5 | 3.71 | 0.82 | 1.43 | 0.71 |
| unrelated, faults | 1 | 2.66, 2.86 | 1.24, 1.37 | 1.18 | 1.11 | 0.76 |
| | 97 | 4.93, 3.48 | 1.31, 1.52 | 1.63 | 1.74 | 0.94 |
| unrelated, all | 1 | 11.1 | 1.44 | 2.50 | 2.44 | 1.15 |
| | 97 | 18.4 | 1.53 | 2.58 | 2.72 | 1.50 |

One process is as fast as [in 0.8.0](figures-before-0.10.0.md#through-python-against-other-systems). **Twelve processes are slower:** they had 0.20 and 0.41 s then, against peers that were about as fast.
They now share a cache on disk, in which one fetches and writes the trunk while the others wait. That is my guess at the cause, and no run without that cache tested it.

## SQL

The build is the same. Each cell has three runs of `sql.py`, and each run is a median of five, in ms.

| | Rootline | DuckDB | varied: Rootline | DuckDB |
|---|---|---|---|---|
| a text | 35, 40, 41 | 5, 5, 4 | 55, 64, 62 | 31, 37, 29 |
| a JSON field | 65, 74, 68 | 10, 14, 12 | 91, 94, 99 | 32, 29, 36 |
| along paths | 91, 104, 94 | 109, 126, 106 | 98, 97, 100 | 96, 119, 99 |
| `SELECT 1` | 12, 17, 13 | | 13, 14, 13 | |

`scans.py` ran on 421 million nodes without keys, with seed 6113. Their load took 74 s, and the levels 13 s more. They were 20 GB, and 40 with the garbage. I had chosen the size for fear of the garbage, from a small load that wrote 126 bytes a node. This one wrote 94, so a billion might just have fitted in memory.
The writers added 150,000 nodes a second. Each cell has a first and a second time in seconds, and the first follows a restart. This build is from before scans were given a higher priority on a node that serves no paths.

| six nodes of 4 cores | run 1 | run 2 | run 3 |
|---|---|---|---|
| stolen, s | 14 | 8 | 205 |
| the window | 23.6, 24.5 | 26.6, 26.5 | 52.6, 49.2 |
| its nodes a CPU second | 3.6M | 3.6M | 2.4M |
| `preceded_by` with `within` | 74.3, 72.2 | 75.7, 76.6 | cut off by the script's limit of 240 s |
| its nodes a CPU second | 0.3M | 0.4M | |
| a search of 3M crashes | 1.70, 1.90 | 1.49, 1.47 | |

| | run 1 | run 2 |
|---|---|---|
| stolen, s | **1,083** | 8 |
| a text in all bodies, one node | 28.9, 60.5 | 52.2, 53.4 |
| four nodes | 25.6, 26.2 | 22.6, 21.7 |
| nodes a CPU second, on one and four | 2.7M, 2.3M | 2.5M, 2.7M |
| the main job on four nodes: median and p99 in ms, queries/s | 79, 296, 2,019 | 48, 264, 2,620 |
| beside one window | 83, 375, 1,822 | 40, 239, 2,516 |

The ratio of 2.4 is the second run's. That main job has no keys and a tenth of the appends, and is measured for 12 s. The window took longer than that, so its last stages probably fell outside the measurement.
The third run's window was checked against nothing but its own repetition, since the call that checks it was cut off.

## The final engine

This is 09a9bebf against f67a216a, with seed 8209 and the command of [the first comparison](#against-090). `relay` was measured for 15 s too. Small fixes came after it, one of which frees a decoded page's frame.

**The host was busy from the end of the sixth run until the last three.** Stolen time understates that, since the same work also took three times the CPU time. The rows are in the order of the runs.

| | stolen | M/s | ack median, p99 | warm median, p99 | queries/s | CPU ms | cold p99 | cold reads | ack p99 in the burst | worst lag |
|---|---|---|---|---|---|---|---|---|---|---|
| `search`, 0.9.0 | 6 | 1.5 | 0.23, 0.37 | 0.21, 0.47 | 866 | 9.7 | 0.54 | 28 | 0.35 | 11 |
| 0.10.0 | 1 | 1.5 | 0.22, 0.37 | 0.22, 0.38 | 858 | 9.6 | 0.62 | 12 | 0.96 | 15 |
| 0.9.0 | 2 | 1.5 | 0.23, 0.38 | 0.20, 0.34 | 973 | 9.3 | 0.54 | 27 | 0.67 | 11 |
| 0.10.0 | 5 | 1.4 | 0.26, 1.85 | 0.22, 0.40 | 864 | 9.6 | 0.63 | 10 | 0.93 | 13 |
| 0.9.0 | 11 | 1.5 | 0.24, 0.79 | 0.27, 0.49 | 692 | 12 | 0.58 | 27 | 0.36 | 11 |
| 0.10.0 | 130 | 1.3 | 0.39, 2.38 | 0.25, 0.53 | 756 | 11 | 2.71 | 11 | 5.67 | 14 |
| `relay`, 0.9.0 | 566 | 0.35 | 10.1, 15.8 | 1.15, 5.83 | 155 | 40 | 4.41 | 69 | 7.60 | 17 |
| 0.10.0 | 407 | 0.43 | 9.3, 14.8 | 2.12, 6.09 | 99 | 53 | 4.75 | 53 | 9.35 | 22 |
| 0.9.0 | 490 | 0.37 | 9.8, 16.1 | 1.29, 5.58 | 140 | 41 | 3.93 | 73 | 7.39 | 20 |
| 0.10.0 | 349 | 0.53 | 9.0, 13.6 | 1.23, 2.03 | 165 | 33 | 4.49 | 38 | 7.00 | 16 |
| 0.9.0 | 156 | 0.83 | 5.5, 9.0 | 0.98, 2.42 | 195 | 32 | 4.17 | 74 | 5.56 | 10 |
| 0.10.0 | 106 | 0.85 | 6.1, 9.2 | 1.06, 2.58 | 174 | 35 | 3.73 | 46 | 5.08 | 20 |
| `islands`, 0.10.0 | 198 for both | 0.99 | 5.5, 8.0 | 1.15, 2.71 | 163 | 40 | 7.38 | 76 | 4.68 | 15 |
| `hubs` | | 1.0 | 6.5, 8.1 | 1.35, 2.01 | 145 | 36 | 1.72 | 11 | 0.63 | 16 |
| `slow` | 0 | 1.5 | 0.24, 1.01 | 0.16, 0.27 | 1,178 | 7.3 | 0.53 | 11 | 0.70 | 13 |
| `shuffle` | 0 | 1.4 | 0.28, 1.77 | 0.25, 0.47 | 773 | 10 | 0.84 | 42 | 1.72 | 10 |

- The pairs of `relay` show nothing but that both releases are slow on such a host. `slow` and `shuffle` are far better than [before](#other-shapes), but those runs were longer and on another host.
- **The stalls of acknowledgements may be a regression.** With the first comparison, three of six runs of `search` had a p99 over 1.7 s, and none of 0.9.0's six had over 0.8. One of the three lost only 5 s to the host. 0.9.0 had such a run in `old-forks`, though, and the generators differ. To run one benchmark against both programs, with `--program`, would tell the engine from the generator.
- The cold p99 in `search` was under 0.9.0's range in the first comparison, and over it in this one. So no gain can be claimed.

Writers alone, with three compact nodes that were each held to four cores, and all else on the other twenty. Each row is one run of `journal/compare-levels` with `--phases ingest --compact 3`. Twelve minutes of nodes would not have fitted on the machine.

| | seconds | stolen | M/s | ack median, p99 | lag by quarter | levels, µs | cores of ingest, compact | $ an hour |
|---|---|---|---|---|---|---|---|---|
| `search` | 170 | 664 | 1.14 | 19, 42 | 18, 20, 19, 23 | 2.0 | 9.2, 3.3 | 6.2 |
| `relay` | 110 | 0 | 1.50 | 0.18, 0.36 | 13, 12, 13, 13 | 2.0 | 8.3, 3.6 | 9.5 |

Three more measurements shared a run on the busy host, with 32 s stolen:

- The agent took 306,000, 241,000 and 292,000 nodes a second, with `PIN=3` and 16 workers.
- Rare kinds without keys, in the compact format, had a median of 49 ms and a p99 of 370, at 2,317 a second and 2.3 ms of CPU. [0.8.0](figures-before-0.10.0.md#rare-kinds-without-keys) had 13,000 a second on a quiet host.
- Single cold paths in that tree took 0.51 to 0.60 s and **12 or 13 rounds** on a node that had just started, and 0.43 to 0.48 s and 11 rounds on a running one. The old levels took 4 or 5, and 1 or 2.

The levels had probably not caught up in their 30 s. So that last measurement was repeated with 120 s, at 19b8bf31 on a machine with a load of about 30. For rare kinds, logs and all events, a new node took 230, 238 and 277 ms in 5, 7 and 7 rounds. A running one took 164, 192 and 157 ms in 4, 5 and 5. That is still more rounds than the old levels took, in a tree with keys.

### One benchmark for both engines

Do the stalls come from the engine or from the generator? The benchmark of ae7401b8 drove both programs in turn, through `--program`, with seed 9317, the phase `mixed` and 10 s of settling. Times are in ms.

| | stolen, s | M/s | ack median, p99 | warm median, p99 | queries/s |
|---|---|---|---|---|---|
| 0.9.0 | 0.7 | 1.5 | 233, 401 | 207, 417 | 906 |
| 0.10.0 | 50.1 | 1.5 | 252, 498 | 303, 736 | 608 |
| 0.9.0 | 0.6 | 1.5 | 236, **1,062** | 201, 367 | 953 |
| 0.10.0 | 1.0 | 1.5 | 219, 363 | 231, 444 | 831 |
| 0.9.0 | 0.7 | 1.5 | 222, 374 | 201, 416 | 928 |
| 0.10.0 | 3.2 | 1.5 | 224, **831** | 231, 446 | 818 |
| 0.9.0 | 17.1 | 1.5 | 234, 473 | 216, 472 | 863 |
| 0.10.0 | 11.7 | 1.5 | 229, 386 | 245, 474 | 766 |
| 0.9.0 | 5.1 | 1.5 | 222, 371 | 215, 411 | 874 |
| 0.10.0 | 12.4 | 1.4 | 266, **1,498** | 242, 419 | 794 |

That does not settle it. Both engines stall, and two of five against one is too few. It showed something else: **0.10.0 answered fewer queries in every pair,** by 12% at the median, and the ranges do not overlap. That was not traced.

### The fleet, before and after the last changes to moves

`stress.py --quick` with 1,000 trees, at 340e6860 and b38a593f, both without link-time optimisation. Each pair ran side by side, on 12 cores each, and they changed cores from run to run. Under a second was stolen, and every answer and count was right.

| | before: longest wait, s | more requests | after: longest wait, s | more requests |
|---|---|---|---|---|
| a rolling restart | 1.5 | 76,700 | 1.5 | 103,200 |
| a third killed | 2.8, 2.7, 2.2 | 35,800, 37,000, 24,800 | 3.0, **3.1**, 2.7 | 36,300, 39,600, 31,600 |
| their return | 1.2, 1.4, 1.3 | 28,900, 26,200, 25,200 | 1.5, 1.5, 1.3 | 27,600, 22,700, 24,300 |

The wait after a kill is 0.2 to 0.5 s longer in each of the three pairs, though the ranges overlap. That was not traced. In the restart, two thirds of the difference in requests come from the calm that is subtracted: it had 3,276 a second before, and 2,971 after.

## Not measured

- A quiet comparison of `relay` on the final engine, and its `old-forks`, `beam`, `late`, `best` and `comb`.
- `old-forks` with parents that outgrow memory.
- A fresh leaf by itself, `causes`, pruning and backups.
- SQL on a billion nodes on this machine. [Separate machines](machines-of-0.10.0.md) tried a larger tree.

## What stands in the way

| missed target | what stands in the way | how well that is known |
|---|---|---|
| warm p99 of 0.3 s, and 7 ms of CPU | The query nodes and the generator fill the cores. Both together need a third less work | [profiled](cells-against-spans.md#the-roofline) |
| cold p99 of 0.5 and 0.8 s | Six to nine rounds, and the first byte at 0.4 s in `search`. Interleaved shapes also read over 1 GB | counted |
| acknowledgements in 0.12 and 0.25 s | A commit takes two round trips to the store, after a wait for its slot | timed by stage |
| their stalls of 2 s | Slow writes of slots | not traced |
| the rate in `relay`, `beam` and `shuffle` | Each batch waits for another's acknowledgement, which queriers on the same cores slow down. Without them `relay` holds the rate | one run |
| $4,000 a month | The log's requests. In `relay`, serving makes 1,506 of the 1,697 requests for a million nodes | counted |
| 10 Gbit/s within 15% | It is at 12 to 17%. Two nodes share the link, and neither knows the other's oldest reply | [reasoned](a-full-link.md) |
| new clients in 0.3 s | The link needs 0.4 s for their bytes. Each client also takes about 60 ms of CPU, so 200 need 0.4 s of all 32 cores. Neither explains 1.5 s | counted, not profiled |
| one Python process, 3 and 10 times | One process takes up to twice as long as twelve. Even those take 0.8 to 1.5 s for unrelated paths, where 3 times would be under 0.5 s | not profiled |
| an import of 2M nodes/s | It keeps under three cores busy, and needs 14 | [profiled](import-on-many-cores.md) |
| a lag under 15 s | See [the runs on separate machines](machines-of-0.10.0.md) | |
| SQL against DuckDB | Starting a process takes 13 ms, which is over the first target by itself | the rest is not profiled |
| a scan of 8M nodes/s a core, and 3.5 times on four nodes | The tree outgrows the caches, so it comes from one stand-in store. Four nodes kept under half of their cores busy | a guess, from CPU times |
| the window in 10 s | It keeps five of 24 cores busy. The window itself runs on one node | a guess, from CPU times |
