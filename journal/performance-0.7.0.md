# Performance up to 0.7.0

This was the manual's page until the shared log came. Its first table is of the last build before that.

Figures from one machine, which also runs the store and the load. [Scale](../docs/operating/scale.md) has those from many, and
[Benchmark](../docs/internals/benchmark.md) explains the shapes and phases. Misses are in bold. Every answer was checked in full, and none was wrong.

## Method

    journal/compare-releases target/release/rootline 7 search shuffle relay
    journal/compare-releases target/release/rootline 7 SHAPE+all

The machine is an otherwise idle virtual one with 32 AMD EPYC cores. There are two nodes of each role with default settings,
and the stand-in store has its `s3` profile. Each run loads 20M nodes at the default `--depth` of 400,000. Then 4,000 writers
offer 1.5M nodes/s beside 200 queriers, for 4 s of warm-up and 20 s of measurement. In a cold burst, restarted query nodes get
200 queries at once for leaves of the history, during appends. Times run to the last byte.

For `search`, `shuffle`, `relay`, `hops` and `scatter`, each figure is the median of three runs with one seed, with their range in brackets. They are of 0.7.0 (`5a2cb3e7`), before a few last fixes, one of which makes the samples of a slow link larger. In the first three, its runs alternated with those of 0.4.0 (`3335716`), under its own benchmark and
client. [The other shapes](#the-other-shapes) use the second command, with `WRITER_CHANGES=500` for `islands` and `trickle`. Ten of them ran only once, on the older `e9675f5`.
The journal has every run, [of 0.7.0](cost-of-0.7.0.md) and [of the older build](cost-of-the-fixes.md).

## The main job

Every node has a key, and queriers ask in standard Arrow for [a mix of filters](../docs/internals/benchmark.md). A reply has 11 MB on average. The load is as above, with 5 s of warm-up and 15 s of
measurement. The figures for `search` are medians of three seeds, with their range, in runs that alternated with 0.7.0's. The others are single runs, and
0.7.0's were on another machine of the same kind.

    journal/compare-reads target/release/rootline 41 search islands shuffle

| | target | search | islands | shuffle |
|---|---|---|---|---|
| Warm: p99, s | 0.3 in `search`, else 0.6 | **0.54** (0.50–0.56) | **0.70** | **1.12** |
| with 0.7.0 |  | 0.84 (0.83–0.95) | 7.3 | 10.9 |
| Cold burst: p99, s | 0.5, else 1.0 | **0.65** (0.64–0.69) | **1.52** | **2.08** |
| with 0.7.0 |  | 0.90 (0.90–0.96) | 3.9 | 5.1 |
| Queries a second |  | 650 (643–769) | 519 | 320 |
| with 0.7.0 |  | 623 (552–643) | 103 | 68 |
| Query nodes' CPU for a query, ms | 7 | **12** (11–13) | **18** | **21** |
| with 0.7.0 |  | 15 (14–15) | 109 | 142 |
| Million nodes appended a second | 1.5 | 1.5 | 1.5 | **1.1** |
| with 0.7.0 |  | 1.5 | 1.5 | 1.2 |
| Live bytes for each byte of body, just after the load |  | 1.2 | 2.8 | 2.9 |
| with 0.7.0 |  | 1.2 | 2.1 | 2.6 |

The machine's sockets carry about 7 GB/s beside the appends, so 200 such replies at once take 0.3 s on average. A query node of 4 GiB caches about 50 unrelated
paths of this size, and reads any others from the store again.

## Rare kinds without keys

These figures and all that follow are for trees without keys, unless they say otherwise. To repeat them with this build, set `MORE="--keys false"`.

| | target | search | shuffle | relay |
|---|---|---|---|---|
| Rare kinds, warm: p99, s | 0.2 | 0.059 (0.059–0.069) | **0.299** (0.278–0.332) | **0.447** (0.373–0.450) |
| with 0.4.0 |  | 0.061 (0.060–0.064) | 0.223 (0.220–0.245) | 0.592 (0.489–0.623) |
| Queries a second |  | 16,370 | 2,914 | 3,671 |
| with 0.4.0 |  | 17,701 | 4,375 | 2,225 |
| Rare kinds, cold burst: p99, s | 0.5 | 0.34 (0.33–0.36) | **0.87** (0.84–1.05) | **0.60** (0.54–0.65) |
| with 0.4.0 |  | 0.38 (0.33–0.39) | 0.77 (0.76–0.86) | 0.59 (0.55–0.61) |
| A query node's store reads in that burst |  | 1,596 | 5,688 | 5,976 |
| with 0.4.0 |  | 1,730 | 6,040 | 4,849 |
| A reply for rare kinds, MB | 0.3 for rollouts | 0.23 | 0.52 | 0.22 |
| with 0.4.0 |  | 0.23 | 0.52 | 0.22 |

Warm queries in `search` take about as long as with 0.4.0, and in `shuffle` a third longer. Those in `relay` are faster, but ran beside a quarter fewer appends.

### Through Python

The p99 of a burst of 200 paths that share 98% of their 400,000 nodes, until each is an Arrow table. The clients start empty, and the servers are warm. Each system ran on four cores of a busy 32-core AMD EPYC,
and the ranges are of three rounds. [The journal](python-read-path.md) has the method.

| seconds | faults | all events |
|---|---|---|
| the better of ClickHouse and LMDB | 17–23 | 20–39 |
| 4 Python processes of 50 threads | 0.36–0.47 | 0.76–1.09 |
| 1 process of 4 threads | 0.64–0.70 | 0.84–0.86 |
| 1 process of 200 threads | 0.85–1.24 | 1.25–1.71 |

The targets are 5 times the better peer for faults and 4 times for all events. On twelve idle cores the peers take 3.0 and 5.0 s, and against those figures **a single process misses** the first target, and with 200 threads both.
A client's first path takes **2 to 6 times** the socket's time if it has spare cores, and up to 12 times if not.

## Appends, compaction and cost

**`relay` and `hops` do not keep 1.5M nodes/s.** Their writers wait for one another's acknowledgements, which take longer than with 0.4.0: a commit also records
its log's end, and a parent in another partition is confirmed in the store. If that parent is new, its child also waits for a slot of its own log. `shuffle` fell just short in two runs of three. A batch's time counts from when it was due, so where the rate is missed it grows with the length of the run.

No run had a retry. Acknowledgements rely on Linux's scheduling: see [Sharing a machine](../docs/operating/deploying.md).

| | target | search | shuffle | relay |
|---|---|---|---|---|
| Million nodes a second | 1.5 | 1.50 (1.50–1.50) | **1.49** (1.47–1.50) | **1.08** (1.06–1.10) |
| with 0.4.0 |  | 1.50 (1.50–1.50) | 1.50 (1.50–1.50) | 1.50 (1.50–1.50) |
| Acknowledgement p50, s |  | 0.25 (0.25–0.26) | 0.33 (0.32–0.39) | 3.96 (3.95–4.15) |
| with 0.4.0 |  | 0.15 (0.15–0.16) | 0.17 (0.17–0.18) | 0.16 (0.16–0.17) |
| Acknowledgement p99, s | 0.3 | **0.49** (0.49–0.51) | **0.74** (0.66–1.02) | **7.38** (6.94–7.40) |
| with 0.4.0 |  | 0.30 (0.30–0.31) | 0.33 (0.32–0.35) | 0.32 (0.31–0.33) |
| Ingest nodes' cores, with their merges | 2 in `search`, else 4 | **5.8** (5.8–6.1) | **10.1** (10.0–10.2) | **6.1** (5.8–6.2) |
| with 0.4.0 |  | 4.6 (4.5–5.1) | 8.0 (7.9–8.6) | 7.0 (6.8–7.4) |
| Compact nodes' cores |  | 0.4 | 0.8 | 0.9 |
| with 0.4.0 |  | 0.3 | 0.8 | 0.8 |
| Most pack lag in the last 6 s, s | 20 | 12 (12–12) | **21** (21–21) | **24** (20–26) |
| with 0.4.0 |  | 13 (13–14) | 26 (21–26) | 17 (17–23) |
| Live bytes for each byte of body, just after the load | 0.6 to 1.4, by shape | 0.49 (0.49–0.49) | 1.13 (1.12–1.15) | 1.18 (1.13–1.29) |
| with 0.4.0 |  | 0.50 (0.50–0.51) | 1.11 (1.11–1.12) | 1.04 (1.01–1.24) |
| Store reads a second |  | 2,387 | 11,349 | 17,562 |
| with 0.4.0 |  | 1,405 | 13,998 | 22,147 |
| Store writes in the phase |  | 6,155 | 6,213 | 5,585 |
| with 0.4.0 |  | 2,217 | 2,516 | 2,404 |
| Requests at S3's prices, dollars an hour |  | 7.7 | 20.6 | 29.1 |
| with 0.4.0 |  | 3.6 | 21.9 | 33.6 |
| Largest node's peak memory, GB | 4 GiB | 1.5 | 2.5 | 2.4 |
| with 0.4.0 |  | 1.2 | 2.8 | 2.3 |

These runs are too short to show a steady lag. In most of them it was **still rising** at their end, so the compact nodes' cores leave out work not yet done. [Scale](../docs/operating/scale.md) has longer runs, of 0.4.0.

## The other shapes

`hops` and `scatter` are of 0.7.0. **The rest are single runs of a build before 0.5.0**, in which parents were confirmed one after another, and no child waited for a slot. Times are p99s in seconds, and the other columns are as above. An [earlier comparison](against-0.3.0.md) has `scatter`, `islands`, `rerun` and `sleepers` on builds of 0.4.0, where acknowledgements took 0.30 s.

| shape | million nodes/s | acknowledgement | rare kinds, warm | rare kinds, cold | all events, cold | queries a second | ingest cores | pack lag, s | dollars an hour | memory, GB |
|---|---|---|---|---|---|---|---|---|---|---|
| target | 1.5 | 0.3 | 0.2 | 0.5 | 5 | | 4 | 20 | | 4 GiB |
| `backtracking` | 1.50 | **0.41** | 0.060 | 0.41 | 0.79 | 19,449 | **4.3** | 13.1 | 5.3 | 1.2 |
| `chains` | 1.50 | **0.40** | 0.049 | 0.37 | 1.09 | 22,004 | **4.2** | 13.9 | 4.3 | 1.5 |
| `comb` | 1.50 | **0.60** | 0.053 | 0.31 | 0.62 | 18,012 | **5.2** | 11.4 | 4.7 | 1.5 |
| `hops`, 0.7.0 | **1.12** (1.10–1.16) | **6.36** (5.88–6.71) | 0.068 (0.061–0.073) | 0.45 (0.41–0.48) | 1.32 (1.19–1.40) | 16,196 | **4.4** (4.0–4.5) | 18 (18–22) | 8.5 | 2.2 |
| `hubs` | 1.50 | **0.58** | 0.058 | 0.35 | 0.63 | 16,633 | **5.8** | 11.4 | 5.4 | 1.6 |
| `islands` | 1.50 | **0.61** | 0.066 | 0.42 | 1.23 | 15,706 | **5.1** | 13.6 | 5.5 | 2.3 |
| `old-forks` | 1.50 | **0.58** | 0.061 | 0.30 | 0.49 | 18,856 | **5.0** | 11.5 | 7.4 | 1.4 |
| `rerun` | 1.50 | **0.46** | 0.185 | 0.34 | 0.67 | 5,353 | **5.0** | 11.8 | 27.0 | 2.1 |
| `scatter`, 0.7.0 | 1.50 (1.50–1.50) | **0.42** (0.42–0.43) | 0.135 (0.131–0.139) | **0.56** (0.52–0.56) | 1.25 (1.24–1.51) | 7,791 | **6.4** (6.1–6.7) | 16 (16–20) | 17.7 | 2.2 |
| `sleepers` | 1.50 | **0.58** | 0.065 | **0.50** | 1.39 | 14,099 | **5.2** | 11.2 | 5.7 | 2.1 |
| `trickle` | 0.016, all that it offers | **0.41** | 0.043 | 0.40 | 0.95 | 25,095 | 2.5 | 18.7 | 5.0 | 1.7 |
| `wide` | 1.50 | **0.49** | 0.058 | 0.38 | 0.69 | 23,691 | **5.3** | 12.0 | 8.1 | 1.5 |

## The write path

**This table is of 0.4.0**, and was not measured again. It gives what each stage costs for an appended node, from the [runs on separate machines](../docs/operating/scale.md): bytes read / bytes written / µs of CPU. `bench` prints these as
its `per_node` rows, from the [stages' metrics](../docs/operating/operating.md). The CPU of commits is not counted.

| stage | floor, read / written | `search` | `search`, keyed | `chains` | `hops` | `rerun` | `shuffle` |
|---|---|---|---|---|---|---|---|
| commits | 0 / the node once | 0 / 39 | 1 / 66 | 0 / 34 | 0 / 36 | 0 / 43 | 1 / 61 |
| log merge | 0 / 0 | 9 / 34 / 0.3 | 35 / 61 / 0.5 | 1 / 30 / 0.2 | 0 / 32 / 0.2 | 3 / 36 / 0.4 | 53 / 55 / 1.0 |
| archiving and table merges | 0 / 0 | 1 / 1 / 0.1 | 27 / 28 / 0.5 | 0 / 0 / 0.0 | 0 / 0 / 0.0 | 0 / 0 / 0.0 | 6 / 7 / 0.2 |
| the lowest level | a trunk node once, each way | 92 / 3 / 0.4 | 135 / 7 / 0.7 | 35 / 29 / 0.9 | 57 / 26 / 1.5 | 80 / 29 / 1.6 | 193 / 26 / 2.5 |
| the levels above, and their tables | 0 / 0 | 7 / 3 / 0.1 | 11 / 4 / 0.2 | 2 / 2 / 0.1 | 31 / 27 / 0.9 | 64 / 20 / 1.2 | 3 / 1 / 0.1 |
| all | | **109** / 80 / **0.8** | **210** / 167 / 1.8 | 39 / 96 / 1.3 | **88** / **121** / **2.7** | 147 / 129 / **3.3** | 256 / 149 / **3.8** |
| target | | 10 / 90 / 0.6 | 100 / 250 / 2 | 50 / 130 / 2 | 60 / 120 / 2 | 150 / 150 / 2 | none / none / 2 |
| floor of all, estimated | | 3 / 42 | 7 / 73 | 29 / 63 | 26 / 62 | 29 / 72 | 26 / 87 |
| bytes stored, and the target | | 40; 42 | 80; 105 | 60; 85 | **83**; 70 | 78; 95 | 76 |
| requests for a million nodes | | 1,040 | 1,640 | 480 | 2,050 | 2,730 | 1,250 |

The floor takes the bytes of the commits, and those that the lowest level writes. In `search` nearly every block has a trunk node, so levels that are built from blocks read at least 28 bytes.
In `shuffle` the levels were behind, so its true cost is higher.

## Measured only on earlier builds

Cold bursts for all events in `search` were last timed on [a build before 0.3.0](levels-against-0.2.0.md).
The [figures of 0.2.0](performance-0.2.0.md) cover trees of 300M nodes, warm queries for all events, JSON, single cold calls,
faults, the highest rate of appends, other systems and the clients. They were not measured again.

## Questions across the tree

**The figures in this section are of a build before 0.3.0**, and were not measured again.

Single runs of `python/benchmarks/across.py` on a 32-core AMD EPYC that other work kept at a load of 95 to 230, with the `s3` profile. Query nodes run at low priority,
so wall times are upper bounds; CPU times and reads are steadier. The large tree has 31M nodes and 10,348 crashes, 400,000 deep. The small one, in brackets, has
321,000 nodes and 319 crashes, 4,000 deep. Cold is the first question to a new query node, and warm the median of five.

| seconds | cold | its CPU | its store reads | warm: HTTP | Rust | command line | Python |
|---|---|---|---|---|---|---|---|
| children | 0.36 (0.29) | 0.09 (0.07) | 214 (81) | 0.12 (0.10) | 0.10 (0.11) | 0.19 (0.17) | 0.10 (0.09) |
| 100 crashes by a pattern | 0.68 (0.51) | 0.19 (0.05) | 391 (90) | 0.32 (0.20) | 0.29 (0.21) | 0.31 (0.28) | 0.31 (0.23) |
| crashes by message, each its own group | 0.53 (0.37) | 0.26 (0.03) | 335 (91) | 0.21 (0.19) | 0.23 (0.18) | 0.30 (0.22) | 0.87 (0.20) |
| preceded by one of 200 types of fault | 2.2 (1.2) | 2.9 (0.33) | 10,752 (624) | 1.0 (0.24) | 0.83 (0.22) | 1.1 (0.29) | 1.3 (0.27) |
| preceded by any fault within 50 | 3.6 (0.73) | 3.8 (0.12) | 9,105 (325) | 1.9 (0.30) | 1.9 (0.26) | 2.7 (0.69) | 2.2 (0.45) |
| outcomes | 1.5 (0.63) | 1.8 (0.07) | 8,347 (320) | 0.19 (0.16) | 0.21 (0.22) | 0.34 (0.24) | 0.25 (0.21) |
| faults on 100 paths | 0.45 (0.40) | 0.42 (0.08) | 645 (219) | 0.10 (0.17) | 0.07 (0.04) | 0.24 (0.41) | 0.07 (0.15) |

DuckDB 2.0.1 gave the same numbers by recursive SQL on the large tree's export, once it had loaded that into memory, which is not counted. The target is 10x.

| | DuckDB | its CPU | against Rootline cold | in CPU | against Rootline warm |
|---|---|---|---|---|---|
| preceded by one of 200 types of fault | 12.5 s | 12.4 s | **5.8x** | **4.2x** | 12x |
| preceded by any fault within 50 | 1.0 s | 2.5 s | **0.3x** | **0.7x** | **0.6x** |
| outcomes | 18.1 s | 20.1 s | 12x | 11x | 94x |

On the small tree DuckDB took 0.08 to 0.37 s, which is less than any cold answer.

Exporting the large tree from two query nodes ran at **2.6M nodes/s** against a target of 10M, and at 0.7M to 1.4M when the machine was busier. A node takes 0.7 µs of CPU in the query
nodes, and 1.0 µs in the command line to become 22 bytes of Parquet, or 0.3 µs in Python. So the target needs about 17 free cores, where this run got 4.
