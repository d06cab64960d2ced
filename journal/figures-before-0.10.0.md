# Figures of 0.8.0 and 0.9.0

The manual had these figures until 0.10.0. They predate the present levels, the present way of moving partitions, and the depths of old parents.
[The figures of 0.10.0](figures-of-0.10.0.md) says which were measured again.

The first four sections are single runs on separate machines with 4 cores each. [Separate machines](separate-machines.md) has their commands.

## Sizing

| shape | machines | result |
|---|---|---|
| `search` | three of each role | kept the rate |
| `islands` | four ingest, four query and eight compact | kept the rate, with a lag of up to 24 s |
| `shuffle` | the same | took only **1.23** million nodes a second |

## Compaction

This run asks whether compaction keeps up, in each shape of tree. On three machines of each role, 4,000 writers offered 1.5 million nodes a second, all with keys, for 12 minutes. Meanwhile 200 queriers asked for paths, filtered by rare kinds.

The targets are that rate, a query p99 under 1 s, and a lag of the levels that stays flat and under 30 s. The table gives the lag in the run's second and last quarter, so a larger second number means that compaction was falling behind.
The last column says what held the run back.

| [shape](../docs/internals/benchmark.md#trees) | million nodes/s | lag in the second and last quarter, s | query p99, s | limit |
|---|---|---|---|---|
| `backtracking` | 1.5 | 18, 19 | 0.46 | |
| `wide` | 1.5 | 15, 14 | 0.41 | |
| `chains` | 1.5 | 26, 21 (**31** at first) | 0.69 | |
| `search` | 1.5 | 27, 27 | 0.53 | |
| `hubs` | **1.31** | **69, 176** | 0.87 | late merges |
| `comb` | **1.36** | 15, 13 | 0.51 | probably a busy generator |
| `old-forks` | **0.97** | 17, 20 | 0.35 | parents outgrow memory |
| `rerun` | 1.5 | **68, 82** | 0.76 | compact cores |
| `hops` | 1.5 | **83, 121** | **3.7** | compact cores |
| `islands` | 1.5 | **90, 204** | **2.1** | compact cores |
| `scatter` | 1.5 | **158, 212** | **1.7** | compact cores |
| `sleepers` | 1.5 | **124, 261** | **1.1** | compact cores |
| `relay` | **1.33** | **139, 244** | **8.2** | compact and ingest cores |
| `shuffle` | **1.32** | **178, 338** | **4.4** | compact and ingest cores |

Only `search` was measured after a fix for late merges, which halved its lag.

The main job's own mix of queries has replies of 9 MB. With that mix the tunnels carried only 0.7 GB/s, and the p99 was **10 to 18 s**.

## Many trees

This run asks what happens when the load is spread over many trees. 50,000 writers offered 5 million nodes a second to 30 ingest, 12 query and 9 compact machines.

The targets are a p99 of 0.3 s for acknowledgements, a p99 of 1 s for 2,000 queriers, and at most twice the bill of one tree.

| trees | a writer's batches a second | queriers | million nodes/s | acknowledgement p99, s | query p99, s | appends and compaction, a month |
|---|---|---|---|---|---|---|
| 1 | 1 | 0 | 5.0 | **0.41** | | $40,500 |
| 1,000 | 1 | 48 | 5.0 | **0.38** | 0.28 | $47,400 |
| 1,000 | 1 | 2,000 | 5.0 | **0.77** | **1.5** | $50,500 |

In the last row the query machines were full, and the largest tree's lag reached **195 s**.

**This load is not safe yet.** Four other runs collapsed into a storm, in which partitions kept moving between nodes for as long as the load lasted. They include both runs with four batches a second.
In the last of the four, the cluster survived the loss of a third of its machines, and the storm began when they returned. A short pause of three owners started a like storm on one machine. Whether both had the same causes was not tested.

## The price of requests

The store charges for each request. These figures use S3's prices: $0.40 for a million reads, and $5 for a million writes or listings. They are from the runs under Compaction, where the target for appends and compaction together is $2,000 a month.

| requests for | a month |
|---|---|
| the appends of `search` | **$3,000** |
| its compaction | **$5,900** |
| its 1,300 queries a second | $16,000 |
| the appends and compaction of the other shapes | from **$4,000** for `wide` to **$18,800** for `old-forks` |

## Age

This test asks whether a tree gets slower as it gets older. It simulates a year of appends to a scale model of one partition:

    cargo test --release -p rootline-sim --test aged_tree -- --ignored --nocapture

| after a year | compared with the first day | target |
|---|---|---|
| an append's requests | **1.43** times | 1.25 |
| a path's rounds of reads | **1.27** times | 1.25 |
| the reads that find a key | twice | |
| memory | the same | |

## A cold path

The times were last measured with the old levels, shortly before 0.8.0. They are medians of five paths in `search`, right after the load. The target is 300 ms.

    PHASES=cold journal/compare-reads target/release/rootline 7321 search,--samples,5

| the query node | rare kinds | logs | all events |
|---|---|---|---|
| has just started | 180 ms, 4 rounds | 266 ms, 5 rounds | 246 ms, 5 rounds |
| knows the tree, but not this path | 90 ms, 1 round | 145 ms, 2 rounds | 130 ms, 2 rounds |

A path of 2,000 nodes in a small tree took 3 rounds and about 140 ms, on a node that had just started.

## A fresh leaf

A fresh leaf is one that was just acknowledged. These figures are of the old levels, shortly before 0.8.0, on a warm node of a busy machine. There was one querier, beside 150,000 appends a second, and paths were 20,000 deep. Most of the time went into reading parts of the levels that were new to the node.

    rootline bench --shape islands --nodes 500k --depth 20k --writer-changes 20 --partitions 8 \
        --rate 150k --writers 400 --query 1 --queriers 1 --warmup 20 --seconds 15 --phases mixed

| | target | `islands` | `relay` |
|---|---|---|---|
| A fresh leaf's path, median | 100 ms | 56 ms | 68 ms |
| Its p99 | | 120 ms | 290 ms |
| A search for one crash across the tree, median of five | | 0.33 s | 0.49 s |

## Rare kinds without keys

This is the main job in a tree without keys, where every query asks for rare kinds in [the compact format](../docs/reference/api.md#the-compact-format). The figures are of the old levels, shortly before 0.8.0.

    PHASES=rare journal/compare-reads target/release/rootline 7321 search,--keys,false,--seconds,8

A reply then has only 0.24 MB, and the query nodes answer 13,000 a second. The median is 9 ms and the p99 is 58 ms. Each query takes 0.69 ms of CPU.

## Through Python, against other systems

These figures are of the old levels, in 0.8.0.

A burst of 200 queries asks for paths that share 98% of their 400,000 nodes, in a tree without keys. It is timed until each answer is an Arrow table. The servers are warm, the clients start empty, and nothing is appended.
Each system has twelve cores of the same machine, for its servers and its clients together. ClickHouse and LMDB run inside the client's process, on local data. [The journal](peers.md) describes how they were set up.

The table gives the median of the p99 in three runs of `journal/peers/run`. *Times as fast* compares Rootline with the better of the other two, and has the range in brackets. Its target is 5 for a path's faults, and 4 for all its events.

| | faults | times as fast | all events | times as fast |
|---|---|---|---|---|
| ClickHouse, with a skiptree | 3.27 s | | 18.6 s | |
| LMDB, following parents in C | 3.51 s | | 4.01 s | |
| Rootline, from 12 processes | 0.20 s | 17 (12 to 18) | 0.41 s | 9.9 (8.4 to 14) |
| Rootline, from one process with 12 threads | 0.75 s | **4.6** (3.9 to 5.4) | 0.79 s | 5.1 (4.3 to 5.9) |
| Rootline, from one process with 200 threads | 0.67 s | 5.1 (**3.9** to 5.2) | 0.92 s | 4.4 (4.0 to 5.1) |

Most of the lead comes from the client's cache, with which each process fetches the shared trunk only once. In one run without that cache, twelve processes were 5.7 times as fast for faults, and **2.2** times for all events. One process with 12 threads had **2.8** and **0.8**. A single process is limited by Python's interpreter lock.

## Triage

These figures are from shortly before 0.8.0. So they are of the old levels, and of scans that ran on one node.

`journal/signatures/growth.py DIR 10 90 900` grows a tree of almost bare nodes, of which one in a thousand crashes. It ran on 8 cores of a busy machine, with S3's latencies.
*Cold* is the median of three new query nodes, and its target is 5 s. *Warm* is the median of five more questions, and its target is 2 s.

| nodes | `bugs` cold | `bugs` warm | `causes` cold | `causes` warm | `bugs` cold, after its stored table of bugs was deleted |
|---|---|---|---|---|---|
| 10M | 0.47 s | 0.25 s | 2.7 s | 0.54 s | 0.41 s |
| 100M | 0.29 s | 0.11 s | 2.6 s | 0.26 s | 1.5 s |
| 1,000M, the worse of two loads | 0.57 s | 0.27 s | 3.2 s | 0.53 s | **10.6 s** |

The reads of `bugs` grow with a tree's partitions, and not with its nodes.

## Pruning

    COMPACT=4 scripts/measure_pruning.sh rootline data \
        '--nodes 200M --keys false --writer-changes 400' '--keep crash' '--keep crash,fault'

With this command, four compact nodes of 2 GiB pruned 206 million nodes, which had taken 43 s to write. Paths took about 0.1 s afterwards.
These are single runs of a debug build on a busy 32-core machine, from before the present design of the levels.

| kept kinds | nodes kept | bytes kept | time | peak memory of a node |
|---|---|---|---|---|
| `crash` | 1.6% | 2.9% | 23 s | 0.9 GiB |
| `crash,fault` | 37% | 43% | 38 s | 1.0 GiB |
