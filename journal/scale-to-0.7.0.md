# Many machines, from 0.2.0 to 0.7.0

This was the manual's page on scale, before the shared log and the exchange. [Today's](../docs/operating/scale.md) has only present figures.

Figures from separate machines. Those from one machine are in [performance.md](../docs/reference/performance.md).
[Compaction](#compaction), [Ten times the rate](#ten-times-the-rate) and [Overload](#overload) are of 0.4.0, except where they name 0.3.0, and were not measured again: [acknowledgements have since become slower](../docs/reference/performance.md).
[Age](#age) is of this release. **All the others are of 0.2.0**, in which one compact node, the packer, built a
tree's index: they have not been measured with the levels.

| target, with 0.2.0 | measured | |
|---|---|---|
| load 30 billion nodes with 2 TB of events | 31.7 billion with 2.2 TB, in 32 minutes | met |
| on that tree, once it is packed, a query within 5 s | the slowest of 56,000 took 2.3 s | met |
| p99 for rare kinds: 0.5 s warm, 1 s cold | 0.72 s after 8 s of warm-up and 0.41 s after 60 s; 1.10 s cold | **missed** cold, and while the caches fill |
| p99 for all events: 2 s warm, 5 s cold | 1.66 s, 2.28 s | met |
| acknowledgement p99 of 300 ms beside those queries | 230 to 292 ms | met |
| cost within 1.5x from 100M nodes to the largest tree | a lone cold query: 1.1x the time and rounds, 1.5x the reads. With 200 queriers: p99 1.3 to 2.1x, reads 1.5 to 2.6x, memory 2.0 to 2.6x | **missed** under load |
| 15M nodes/s | 16.3M over that load, but packing ended 12 minutes behind | met; **missed** with a steady pack lag |
| 1.5M nodes/s for 20 minutes: merge lag within 5 s, pack lag within 30 s | both steady; at most 5.8 s and 18 s | **missed** for the merge lag in the first quarter |
| 80% of linear at 16 machines | queries 90%, ingest 63% | met for queries; **missed** for ingest |
| 2,000 concurrent rare-kind queries, p99 under 1 s | 0.87 s for the median generator, 1.02 s for the worst | **missed** by the worst |
| the five promises while machines fail | every check held, with the [surviving machines](#faults) as the recorder's addresses | met |

## Hardware

Virtual machines with AMD EPYC cores and 4 GiB of memory a core. They have 4 cores unless more is said. The builds are release builds without
link-time optimisation: from `a8ed9ad` to `61145b8` for the large tree, `61145b8` for the twenty minutes, and from `06af6cc` to `e42cd97` for scaling out.

- **The network is tunnelled** and uses each machine's own cores. A machine sends 0.5 to 1.2 GB/s, but some pairs get only 115 MB/s. TCP used CUBIC,
  resend timers of 10 ms to 1 s, and send buffers of at most 256 KiB.
- **Processors are uneven**: the same loop takes 0.24 to 0.51 s.
- The store is the [stand-in](../docs/internals/standin-store.md), striped over many machines. Loads use its `instant` profile, and all else `s3`.

Each figure is from one run in the `search` shape, of 20 s after 8 s of warm-up unless more is said, and every answer was checked in full.
A p50 is the median over the generators, and a p99 the highest of any generator.

## Compaction

Three machines of each role, with one compact node pinned to two of its cores; eight stores with 2 cores, and four generators. Links carried about 150 MB/s, and the
tunnel took one of a busy machine's four cores. Each row is one run with default settings and the `s3` profile, on the build `704b4b7` where it has a *, and otherwise just after it.
[The journal](write-path.md) has every run, and what limits each. [Performance](../docs/reference/performance.md) has their bytes.

### At 1.5M nodes/s

    rootline bench --url URL --store-url URLS --shard I/4 --shape SHAPE [--keys --matching-keys] --nodes 12M --depth 400k --writer-changes 200 \
        --seconds 720 --phases rare

That is 12 minutes beside 200 queriers. Lag is the most in each quarter. A batch's time counts from when it was due, so it grows without end where the rate is missed.

| shape | nodes/s | retries | acknowledgement p99, s | query p99, s | merge lag, s | pack lag by quarter, s |
|---|---|---|---|---|---|---|
| target | 1.5M | 0 | 0.35 | 5 | flat | flat, at 20 |
| `chains` | 1.50M | 0 | 0.32 | 0.53 | 8 to 10 | 22, 20, 17, 19 |
| `chains`, keyed* | 1.50M | 0 | **0.63** | 1.1 | 10 to 12 | **35, 25, 21, 21** |
| `search`* | 1.50M | 0 | **2.2** | 0.31 | 10 to 13 | **26, 25, 25, 24** |
| `search`, keyed | 1.50M | 0 | **6.5** | 0.81 | 11 to 18 | **28, 47, 36, 36** |
| `hubs`, keyed | 1.50M | 0 | **1.0** | 0.76 | 12 to 14 | **38, 38, 38, 43** |
| `old-forks`, `--memory 12GiB` | 1.50M | 0 | **0.39** | 0.15 | 11 to 14 | 16, 18, 17, 20 |
| `old-forks` | **1.14M** | 0 | | 0.18 | 12 to 14 | 15, 21, 20, 20 |
| `hops`* | 1.50M | 0 | **0.41** | 0.54 | 7 to 8 | **31, 44, 37, 42** |
| `hops`, keyed | **1.48M** | 0 | **19** | **5.5** | 9 to 12 | **82, 104, 106, 194** |
| `rerun`* | 1.50M | 0 | **0.48** | 0.60 | 7 to 12 | **22, 30, 31, 39** |
| `rerun`, keyed | 1.50M | 0 | **3.1** | 1.5 | 13 to 16 | **69, 142, 238, 332** |
| `islands`* | 1.50M | 0 | **0.40** | 0.83 | 9 to 11 | **41, 51, 96, 129** |
| `islands`, keyed | 1.50M | 0 | **0.74** | 3.3 | 11 to 13 | **64, 119, 201, 295** |
| `scatter` | 1.50M | **8,654** | **16** | 0.82 | 12 to 14 | **162, 172, 136, 129** |
| `relay` | **1.37M** | 0 | | 3.8 | 11 to 14 | **58, 97, 94, 204** |
| `shuffle` | **1.36M** | 0 | | 3.5 | 14 to 16 | **122, 308, 491, 615** |

- **Where lineages change writers or are interleaved, the levels fall behind**, and with keys much further. Queries for new nodes then slow down, in keyed `hops` past 5 s. Give such trees more compact machines.
- In `relay`, `shuffle` and keyed `hops`, writers wait for one another's acknowledgements, which sets their rate.
- At the default memory, `old-forks` falls from 1.5M to 1.0M after four minutes, as parents leave the cache. See [Sizing](#sizing).
- The lag of `scatter` rises and falls to about 10 s every three minutes.

The figures of `old-forks` at the default memory are from one generator of four, and those of keyed `rerun` from three. The other shapes are unmeasured.

One machine shows the same lag with 0.5.1, when it gives two nodes of each role four pinned cores and a 150 MB/s link each, under 1M nodes/s ([`rig_bench.py`](../tests/repro/rig_bench.py), for 150 s).
In three runs each, the pack lag rose to 93 to 114 s in `shuffle` and 111 to 123 s in `scatter`. Queries kept a p99 of 0.51 s or less, and nothing was retried.
One run of `shuffle` missed the rate by 4%. [The journal](cost-of-the-fixes.md#small-machines) has the runs, beside those of 0.4.0.

### Fifteen minutes with no compact node

In `search`, all three compact nodes were frozen for 900 s of a run of 1,100 s. Appends kept 1.50M nodes/s with no retry, and the merge lag stayed under 14 s. Acknowledgements had a p99 of **3.7 s**, and queries of
1.3 s. Once the nodes were back, the pack lag fell from 955 to 175 s in the remaining 160 s. Other shapes and keys were not run for so long.

### From one compact node to eight

A backlog of 150 to 300 million nodes was written with no compact node. Then N machines with one core and `--memory 1GiB` built its levels afresh, each time from the start. The figures are
the MB of spans whose jobs ended in the first 45 s, and their ratio to one node's. Each is one run, and hosts took 8 to 18% of the machines' time.

    rootline bench --url URL --shard I/2 --shape SHAPE --nodes 3M --depth 20k --writer-changes 50 --settle 1 --phases ingest --seconds SECONDS

| N | 1 | 2 | 3 | 6 | 8 |
|---|---|---|---|---|---|
| `search`, bushy | 111 | 176, 1.6x | 248, 2.2x | | 700, 6.3x |
| `chains`, all trunk | 548 | 1,077, 2.0x | 1,547, 2.8x | | 3,920, 7.2x |
| `rerun`, a hot snapshot | 229 | | 896, 3.9x | 1,677, 7.3x | 2,106, 9.2x |

Every machine was at least 84% busy. Jobs take up to 30 s on one core, so one more or less moves a ratio by a fifth. One core took about a million nodes a second of `search`.

### A tree from 0.2.0

With 0.3.0, six compact nodes built the levels of a `search` tree with 149M nodes in about 25 s, and it answered throughout. Before its levels stood, a path
400,000 deep took 4.1 s and 25,000 reads.

## Ten times the rate

Sixteen ingest, 16 query and 12 compact machines, 32 stores with 2 cores and 8 generators were offered 15M nodes/s of `search` from 4,000 writers, beside 2,000 queriers, for 300 s. They took a steady **10.3M nodes/s** with no retry.
The merge lag was 10 to 15 s, the pack lag **55 to 63 s**, and the queries' p99 **2.8 s**. The [journal](overload.md#ten-times-the-rate) says what limits it.

## An ingest node that is cut off

With 0.3.0 on six compact, three ingest and two query nodes, beside `search` at 1.5M nodes/s, an ingest node was cut off from all but the stores for 20 s. Then another could send but not
receive, for as long. Other nodes answered every append of `rootline chaos --url` within 2.5 s, and its 28 checks held over 37,518 calls.
The load's rate did not fall to zero, but it fell behind by up to 21 s.

## The large tree

| role | machines | `--memory` |
|---|---|---|
| ingest | 13 to 17 | 4 GiB |
| compact | 12 to 22, and the packer with 8 cores and `MIMALLOC_PURGE_DELAY=-1` | 8 GiB, and 24 GiB |
| query | 10 | 4 GiB |
| generator | 10 for the load and 16 for queries, three of them with 8 cores | |
| store | 52 of all those and others, each with four stores on 31 GB of disk | |

    rootline bench --url URL --store-url URLS --shard I/10 --nodes 30G --writer-changes 2000 --partitions 48 --compress --phases load
    rootline bench --url URL --store-url URLS --shard I/16 --run NAME --compress --warmup 8 --seconds 20 --phases burst-rare,rare
    rootline bench --url URL --store-url URLS --shard I/16 --run NAME --compress --warmup 8 --seconds 20 --phases burst-all,all

### The load

It took 1,940 s, at about 21M nodes/s when undisturbed. That time includes two rounds of [faults](#faults), the loads of the two smaller trees below, and
five minutes of standstill while the compact nodes got [fixes](scaling.md#the-packer-at-20m-nodess). It ended with exactly the nodes that were acknowledged.

| seconds into the load | 100 | 500 | 1,000 | 1,500 | 1,940 |
|---|---|---|---|---|---|
| nodes, billions | 2.0 | 6.1 | 12.1 | 22.1 | 31.7 |
| pack lag, s | 50 | 24, after a stop | 113 | 484 | 712 |

The median merge lag was 3 s. It passed 45 s twice, when a compact node's jobs kept timing out.

**One compact node writes all of a tree's packs**, and that limits the tree's lasting rate. With a machine to itself, a packer with 8 cores kept 14 to 29 s behind a
load of 2 billion nodes at 19M nodes/s. This one also held stores, and fell behind at that rate. Once a partition has 64 runs, they are merged without waiting for it,
and it slows further. Appends go on, but queries for the nodes that it has not reached are slow. It caught up 13 minutes after the load had ended.
The most memory in use was 2.3 GiB on an ingest node, 11.4 GiB on the packer and 4.2 GiB on another compact node.
Different trees are packed by different nodes, chosen by a hash of the name, so give every compact node the packer's size.

### Queries

These are with 4,000 writers at 1.5M nodes/s and 200 queriers. **Cold** is 200 queries at once on query nodes that have just started.
A deep path has about 360,000 nodes, changes writer 2,000 times and touches 21,000 blocks. A reply has 1.6 MB for rare kinds, and 12 MB for all events.

| nodes in the tree | 103M | 1.03 billion | 31.7 billion |
|---|---|---|---|
| live bytes | 3.7 GB | 38 GB | 1,169 GB |
| rare kinds, warm: p50, p99, max (ms) | 90, 353, 442 | 93, 395, 763 | 161, **719**, 2,070 |
| the same after 60 s of warm-up | not run | not run | 154, 411, 1,071 |
| rare kinds, cold | 391, 520, 520 | 454, 625, 625 | 632, **1,102**, 1,102 |
| all events, warm | 543, 1,282, 1,376 | not run | 636, 1,661, 1,684 |
| all events, cold | 823, 1,344, 1,344 | not run | 1,741, 2,278, 2,278 |
| rare kinds, warm: mean reads, p99 rounds | 11, 4 | 14, 5 | 30, 7; after 60 s 23, 6 |
| rare kinds, cold | 37, 11 | 64, 10 | 94, 12 |
| all events, warm | 52, 7 | not run | 76, 8 |
| all events, cold | 62, 11 | not run | 126, 12 |
| a new node's only query, rare kinds, no writers: most ms, reads and rounds of 10 | 424, 126, 9 | 471, 142, 9 | 456, 193, 10 |
| rare-kind queries a second | 1,827 | 1,701 | 1,146; after 60 s 1,310 |
| acknowledgement p99 beside them (ms) | 223 | 233 | 230 |
| a query node's peak memory, rare kinds (MiB) | 594 | 697 | 1,185; after 60 s 1,476 |
| the same, all events | 648 | not run | 1,690 |

- The three trees shared the stores. Each grew by 55M nodes in a run, and rare kinds on the smaller two were measured while the largest was being packed.
- A query node starts in 0.7 to 1.3 s on those 208 stores. It reads no tree until it is asked, so their size does not matter.
- The largest tree has 80,000 files, so its queries share fewer indexes and packs. In the first 28 s, 1.3% of its rare-kind reads failed and were retried, and none after 60 s.

## Twenty minutes of appends

Three ingest nodes, two compact nodes, six stores and two generators, each on its own machine, with default settings and 8 partitions.

    rootline bench --url URL --store-url URLS --shard I/2 --nodes 2M --depth 40k --writer-changes 20 --partitions 8 --compress --seconds 1200 --phases ingest

They took 1.50M nodes/s from 4,000 writers. Acknowledgements had a p50 of 99 ms, a p99 of 233 ms and a maximum of 432 ms.

| quarter | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| most merge lag, s | **5.8** | 4.5 | 4.8 | 4.3 |
| most pack lag, s | 18.0 | 16.7 | 16.7 | 16.9 |

Two such compact nodes have little to spare. In a run where their machines were slower and also held the stores, both lags grew until appends were refused.

## Scaling out

### Queries

N query nodes on a tree of 31M nodes that is 400,000 deep, with 2N partitions or 8. The rest stayed the same: 4 ingest nodes, 3 compact nodes,
9 stores and 27 generators (10 for N = 1), since a generator takes in only about 550 MB/s.

    rootline bench --url URL --store-url URLS --shard I/27 --writers 250N --rate 93750N --queriers 125N --compress --warmup 8 --seconds 20 --phases rare

| N | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| rare-kind queries a second | 524 and 589, on two machines | 947 | 2,726 | 4,276 | 7,976 |
| of linear, from their mean | | 85% | 122% | 96% | 90% |
| p50, s | 0.23, 0.21 | 0.21 | 0.16 | 0.20 | 0.21 |
| p99 of the median generator, s | 0.41, 0.40 | 0.87 | 0.38 | 1.02 | 0.87 |
| p99 of the worst, s | 0.50, 0.46 | 1.26 | 0.88 | 2.01 | 1.02 |

Each query node fills its link, so the machines decide these figures: at N = 16 they sent 0.5 to 1.1 GB/s each, 12.5 GB/s in all, and a query node's process used 1.2 cores.
The generators' links were nearly full too, and acknowledgements had a p99 of **2.1 s**, against 0.21 s for the smaller N.

### Ingest

N ingest nodes, N compact nodes and N generators, with a store on each machine of the last two. Sixteen machines were measured alone, eight at a time.
The smaller clusters used the first eight.

    rootline bench --url URL --store-url URLS --shard I/N --nodes 1M --depth 1k --partitions 8N --writers 250N --compress --warmup 8 --seconds 20 --phases ingest-max

| N | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| nodes/s | 2.4 to 4.0M; mean 3.16M | 6.0M | 10.3M | 17.0M and 18.3M | 31.8M |
| of the same machines' sum alone | | 95% | 81% | **67% and 72%** | **63%** |
| of N times the slowest | | | | 87% and 94% | 82% |

These runs had partitions spread by count alone, and writers wait for each other's nodes, so the slowest machine sets the pace: at N = 16 it was 2% idle, and the fastest 45%.
With ingest machines of 2, 2 and 1 cores, spreading them [by load](../docs/internals/architecture.md) took 0.85 to 0.95M nodes/s, and by count 0.55M. It lost 15% where one node was pinned to
one core, and so looked busier than it was. A partition takes about 1M nodes/s, so with the default of two for each ingest node, four nodes reached 64%.

## Overload

![Nodes taken against load offered](overload/overload.png)

Three ingest machines of 2 cores were offered 1, 2, 5 and 10 times a load that they just take, for 35 s, by [`bench --phases surge`](../docs/internals/benchmark.md).
`journal/overload/draw.py` has the commands and draws the figure.

| at ten times, in | offered | taken | of the best rate | a refusal's p50 and p99 | normal again after |
|---|---|---|---|---|---|
| larger batches | 16M nodes/s | 1.76M | 95% | 0.8 s, **3.5 s** | under 1 s |
| more batches | 6.3M | 0.81M | 100% | none: 16 batches in flight for each writer fit at the door | under 1 s |
| 16,000 writers, which took 4 s to open their streams | 6M | 0.75M | 88% | 0.6 s, **2.4 s** | under 1 s |

The refusals' target is 2 s. Their times are from later runs on other machines, which took 1.80M and 0.68M.

Nobody was suspended. At a third of that first load in batches, acknowledgements had a p99 of 1.2 s in the 11 s around the kill of an ingest node, and of 1.5 and 1.8 s around a freeze.

## Faults

During the large load an ingest, a query and a compact machine were destroyed, and another ingest machine was cut off for 25 s. Meanwhile
`rootline chaos --url` recorded 101,705 calls on trees of its own, the largest with 3.4M nodes. All 21 [checks](../docs/internals/testing.md) that apply to a running
cluster held, and a batch waited at most 2.8 s. The recorder knew only the machines that were to survive, the one that was cut off among them.

In an earlier round of the same faults it also called the machines that were destroyed. Its check that every node serves again failed on those, so it did not read
everything back. Its other 19 checks held.

## Age

    cargo test --release -p rootline-sim --test aged_tree -- --ignored --nocapture

ages one simulated partition, with a key on every node. It is a scale model: a run has 128 nodes and a table's file 128 rows, and a day has 256 runs in place of
35,000. It takes about 10 minutes, and CI runs its first week. The figures are counts, so they depend on no hardware, and only their growth carries over. An append
is one run, with all its merges. Queries are means of 64 on a node that has just started, and a path has 2,049 nodes, in about 34 reads of spans. Bytes leave the manifests out.

| after one | day | week | month | year | year / day |
|---|---|---|---|---|---|
| an append's KB, read and written | 43 | 53 | 60 | 70 | 1.6 |
| its requests | 61 | 74 | 78 | 88 | **1.43** |
| a path's reads | 114 | 119 | 119 | 137 | 1.2 |
| its KB | 124 | 130 | 136 | 155 | 1.2 |
| its rounds | 12.4 | 14.0 | 14.6 | 15.7 | **1.27** |
| reads to find a key | 47 | 58 | 84 | 100 | 2.1 |
| largest manifest so far, KB: the partition's, the levels' | 2.9, 2.1 | 4.1, 4.7 | 5.0, 6.6 | 6.6, 8.0 | |
| the most memory of a node with caches of 128 KiB, KB | 829 | 834 | 840 | 856 | 1.0 |

The target is twice the first day's bytes, and 1.25 times its requests, rounds and memory. The two figures in bold miss it.

At full size, a key's row is rewritten about 7 times in a month, at 9 bytes each way. Finding a key then takes about 370 reads in 8 partitions. Both are estimates.

## Sizing

These are estimates from the rates above, for one bucket. Prices are S3's ($0.40 a million reads, $5 a million writes or listings, $0.02 a GB-month),
and an assumed $0.05 a core-hour. The second column is an extrapolation.

| | 1.5M nodes/s, 200 queriers | ten times that |
|---|---|---|
| trees, partitions in all | 1, 9 | 2 or more, 48 |
| ingest | 3 × 4 cores | 16 × 4 cores |
| query | 3 × 4 cores | 20 × 4 cores |
| compact | 3 × 4 cores | 12 × 8 cores, `--memory 24GiB` |
| machines, a month | $1,300 | $8,800 |
| writes and listings a second: about 10 a partition, and 7 for each million nodes | 90 | 600 |
| their cost, a month | $1,200 | $7,800 |
| reads a second for appends and compaction | 550 | 4,800 |
| reads a second for queries, if the queriers never pause | about 2,000 | about 50,000 |
| their cost together, a month | $2,700 | $57,000 |
| storage, a month | $22 for 30 billion nodes; $2,900 for a month's nodes | $220; $29,000 |

**Forks from old nodes need memory.** A parent that no owner has in its cache costs a read and about 200 µs, so three 4-core machines find only about 10,000 a second. An ingest node keeps the
newest 100M nodes of rollouts at `--memory 4GiB`, and about 700M at `12GiB`. It keeps a twentieth as many where every node has its parent in another block.

Requests cost more than machines. Writes follow the number of busy partitions, not of nodes, so use few.

### The price of requests

For appends and their compaction, in dollars a month, with the p99 of acknowledgements. The [simulation](../docs/internals/testing.md)'s `bill` example counted them
over 30 to 60 s, with S3's latencies and no time for the CPU. One batch in five forks from a recent one; shapes with old or scattered parents read more.
**The table is of 0.4.0, as are the counts of requests above.** On one machine, `search` now makes [nearly three times the writes](../docs/reference/performance.md), and its requests cost about twice as much.
The table lacks the record of a log's end, which adds a write to each slot and to each acknowledgement's wait. With it, the trickle in two partitions costs $645 and takes 0.39 s.

| partitions | `--commit-interval` | 1.5M nodes/s from 4,000 writers | 400 single nodes a second from 100 writers |
|---|---|---|---|
| 8 | 0 | $4,190; 0.18 s | $3,640; 0.17 s |
| **8** | **140** | **$1,750; 0.26 s** | **$1,120; 0.25 s** |
| 8 | 900 | | $320; 0.96 s |
| 4 | 140 | $1,100; 0.27 s | $580; 0.26 s |
| 2 | 140 | | $320; 0.26 s |
| 1 | 140 | | $160; 0.25 s |

The default interval is in bold. A tree with few writers has one partition, and one with many has at least 8. Writers that each wait for their last acknowledgement are not
slowed, and so pay for a write each time.

### Many trees

Each partition has its own log and merges, so many light trees cost more than one busy tree. These bills are simulated, for 2,000 writers that append 50,000 nodes/s in all:

    cargo run --release -p rootline-sim --example bill -- --trees 200 --writers 2000 --batch-nodes 25 --batch-interval 1000 --warmup 80 --seconds 60

| trees | commits, a month | compaction, a month |
|---|---|---|
| 1 | $2,800 | $450 |
| 200, very uneven | $33,000 | $4,500 |

An idle tree makes no requests. When a node joins or leaves, compact nodes check one idle tree a second, which takes about 25 requests.

### Costs that are easy to miss

Each of these can exceed the whole table above. The prices are assumed list prices of a US region of AWS, and nothing here was billed. The events of
1.5M nodes/s are about 100 MB/s before compression.

| cost | price | a month | how to avoid it |
|---|---|---|---|
| reads for cache misses | $0.40 a million | $1,040 for each 1,000 a second | Watch `Rootline-Store-Reads` and the dashboard's bill. Prefer few query nodes with much memory, since each fills a cache of its own, and filter by kind |
| traffic between zones | $0.02 a GB, both ends together | $3,500 for each 100 MB/s that is spread over three zones, for appends and replies alike | Run the nodes in the zone of their clients: the bucket keeps the data safe without them, and traffic to it in its own region is free. Have writers compress, and follow `Rootline-Route` |
| a NAT gateway on the way to S3 | $0.045 a GB | $11,700 for each 100 MB/s, and merges read and write each byte several times | Give the subnets a gateway endpoint for S3, which is free |
| KMS without bucket keys | $3 a million, one for each read and write | $31,000 at the first column's 4,000 requests a second | Turn on S3 Bucket Keys before the first write, or use S3's own keys. KMS needs [two more permissions](../docs/operating/stores.md) |
