# The figures of 0.2.0

The performance page of 0.2.0, whose index was packs. [levels-against-0.2.0.md](levels-against-0.2.0.md) compares its successor.

Figures from one machine, which also runs the store and the load. [Scale](scale-to-0.7.0.md) has those from many, and
[Benchmark](../docs/internals/benchmark.md) explains the shapes and phases. Misses are in bold. Every answer was checked in full, and none was wrong.

The machines are otherwise idle virtual ones with 32 AMD EPYC cores and 125 GiB, and each figure is from one run, unless its section says otherwise.
The load is 4,000 writers at 1.5M nodes/s and 200 queriers, on paths of 320,000 to 400,000 nodes. The store is the
stand-in with its `s3` profile, synced to disk. There are two nodes of each role, with default settings. Times run to the
last byte. A reply is about 1.5 MB for rare kinds, 12 MB for all events and 21 MB in JSON.

## Every shape

At `cbde4ee`, on trees of 300M nodes. A small build ran on a few cores during `search` and `comb`.

    rootline bench --shape SHAPE --nodes 300M --writer-changes 1000 --seed 11 --samples 5 --warmup 10 --seconds 20 \
        --phases cold,rare,all,json,burst-rare,burst-all

![p99 latency by shape](latency-0.2.0.png)

### Warm, during appends

Appends kept their rate in every phase, and no querier waited for its answers to be checked.

| | target | search | comb | islands | scatter | old-forks | backtracking | wide |
|---|---|---|---|---|---|---|---|---|
| Rare kinds: p99, s | 0.5 | 0.21 | 0.12 | 0.38 | **0.57** | 0.15 | 0.16 | 0.14 |
| queries a second |  | 3,069 | 6,078 | 2,085 | 1,200 | 4,848 | 5,288 | 4,850 |
| acknowledgement p99, s | 0.3 | 0.25 | 0.23 | 0.22 | 0.24 | 0.21 | 0.22 | 0.22 |
| All events: p99, s | 2 | 0.56 | 0.25 | 1.27 | 1.76 | 0.31 | 0.49 | 0.37 |
| queries a second |  | 728 | 1,575 | 347 | 295 | 1,339 | 870 | 1,142 |
| acknowledgement p99, s | 0.3 | 0.29 | 0.23 | **0.39** | 0.26 | 0.24 | 0.22 | 0.23 |
| Rare kinds in JSON: p99, s | 2 | 0.60 | 0.38 | 1.37 | 1.18 | 0.37 | 0.61 | 0.40 |
| queries a second |  | 631 | 1,127 | 296 | 282 | 958 | 673 | 907 |
| acknowledgement p99, s | 0.3 | **0.31** | 0.23 | 0.28 | 0.25 | 0.24 | 0.22 | 0.23 |

The acknowledgements rely on Linux's scheduling of sessions: see [Sharing a machine](../docs/operating/deploying.md#sharing-a-machine).

### Cold

Single queries are five for each shape, without appends.

| | target | search | comb | islands | scatter | old-forks | backtracking | wide |
|---|---|---|---|---|---|---|---|---|
| Burst of 200, rare kinds: p99, s | 1 | 0.37 | 0.28 | 0.60 | 0.78 | 0.33 | 0.42 | 0.32 |
| Burst of 200, all events: p99, s | 5 | 0.50 | 0.57 | 1.39 | 1.52 | 0.51 | 1.16 | 0.63 |
| reads throttled in the bursts, % | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| One query, rare kinds: median, s |  | 0.25 | 0.24 | 0.22 | 0.27 | 0.30 | 0.26 | 0.24 |
| most rounds | 8 | 6 | 5 | 7 | 6 | 7 | 5 | 7 |
| most rounds on a node just started | 12 | 9 | 8 | 11 | 8 | 11 | 9 | 10 |
| most reads | 200 | 63 | 61 | 76 | 154 | 85 | 54 | 66 |
| share of the unfiltered query's bytes | 0.1 | 0.02 | 0.02 | 0.03 | 0.03 | 0.03 | 0.02 | 0.02 |

In a burst on the trunk of `search`, each query node makes 2,600 reads for its 100 queries, or 4,800 with all events.

### Storage, lag, memory and cost

Stored bytes are all that the store holds after the load. The target is 1.0 for `search` and `comb`. Lags are those of the warm phases;
[longer runs](#appends-alone) follow. Prices are S3's.

| | target | search | comb | islands | scatter | old-forks | backtracking | wide |
|---|---|---|---|---|---|---|---|---|
| Bytes stored for each byte of body | 1.0 or 2.0 | 0.57 | 0.43 | 1.60 | 1.97 | 0.44 | 0.52 | 0.44 |
| History load, M nodes/s |  | 5.9 | 8.2 | 4.6 | 1.1 | 8.2 | 13.1 | 12.8 |
| Most merge lag, s | 5 | 4.5 | 4.2 | 3.5 | 3.7 | 4.0 | 3.8 | 4.0 |
| Most pack lag, s | 30 | 15 | 7 | 19 | 21 | 8 | 11 | 7 |
| Largest node's peak memory, GiB | 4 | 2.35 | 1.89 | 3.75 | 3.99 | 2.13 | 2.74 | 2.42 |
| Loading a billion nodes: GETs, M |  | 0.5 | 0.4 | 1.8 | 6.1 | 0.4 | 0.2 | 0.2 |
| PUTs, thousands |  | 70 | 73 | 88 | 106 | 65 | 27 | 28 |
| dollars |  | 0.56 | 0.55 | 1.17 | 3.05 | 0.49 | 0.23 | 0.23 |
| A thousand cold queries, dollars |  | 0.023 | 0.022 | 0.026 | 0.048 | 0.028 | 0.019 | 0.025 |
| A thousand warm queries, dollars |  | 0.0006 | 0.0001 | 0.0011 | 0.0051 | 0.0007 | 0.0004 | 0.0001 |

Racing slow commits against a copy adds about 40% to the log's PUTs. A small `scatter` in which most steps change to a random writer stores **2.33** bytes and
a cold query takes **237** reads ([journal](index.md)).

## Faults, features and memory

The `search` shape at `a8ed9ad`. The host held the machine back for 3% of this run.

    rootline bench --nodes 300M --writer-changes 1000 --seconds 20 --samples 8 --seed 4101 \
        --phases cold,features,kill-query,kill-ingest,kill-compact,stalls

| fault, during rare-kind queries | p99 over calm (target 2), during and after | also |
|---|---|---|
| a query node is killed | 1.3, 1.4 | acknowledgement p99 is **0.37 s** |
| an ingest node is killed | 1.3, 1.4 | appends resume within 3.6 s (target 5) |
| a compact node is killed | 1.0, 1.3 | merge lag reaches **9.3 s**, and pack lag 19 s |
| 1% of requests stall | 1.3, 1.1 | |

| one cold call: median and most of eight | target | on a running node | on one just started |
|---|---|---|---|
| The first 100 crashes | 1 s | 0.30, 0.34 s | 0.38, 0.48 s |
| A key | 0.2 s | 0.12, 0.14 s | **0.21, 0.28 s** |
| A path's last 200 matching nodes | 0.3 s | 0.14, 0.23 s | 0.23, 0.27 s |
| Two leaves' common ancestor | 0.3 s | 0.18, 0.23 s | 0.28, **0.37 s** |

Memory is within the budget at both sizes, but **not the same**: caches fill as a tree grows, until they are full.

| peak GiB | ingest, after the load | compact, after the load | query, after `--phases rare,all` |
|---|---|---|---|
| 30M nodes | 0.4 | 1.0 | 1.8 |
| 300M nodes | 1.8 | 2.2 | 2.2 |

## Appends alone

    rootline bench --shape SHAPE --nodes 20M --writer-changes 500 --phases ingest --rate RATE --seconds SECONDS

The targets are 6M nodes/s in `search` and 1.5M in every shape, with steady lags: merged within 5 s, and packed within 30 s.
The rows for 6M and more are from `d9086a5`, and the others from `a8ed9ad`. `scatter` had `--writer-changes 200`.

| shape, offered rate | nodes/s | acknowledgement p99 | most merge lag | most pack lag in each quarter | a billion nodes: GETs, PUTs, cost | most memory |
|---|---|---|---|---|---|---|
| `search`, 1.5M for 60 s | 1.50M | 0.22 s | 3.8 s | 7, 9, 10, 10 s | 936k, 168k, $1.26 | 1.7 GiB |
| `search`, 6M for 180 s | 6.00M | **0.73 s** | 4.4 s | 18, **36, 59, 95 s** | 481k, 27k, $0.34 | 3.1 GiB |
| `search`, `ingest-max` for 30 s | 7.48M | 0.67 s | 3.5 s | 5, 11, 16, 22 s, rising | 194k, 20k, $0.19 | 2.4 GiB |
| `islands`, 1.5M for 240 s | 1.50M | 0.23 s | 4.0 s | 17, 17, 18, 17 s | 4.8M, 172k, $2.84 | 3.5 GiB |
| `scatter`, 1.5M for 300 s | 1.50M | **2.0 s** | **6.5 s** | **51, 129, 208, 285 s** | 808k, 162k, $1.18 | 3.8 GiB |

[Scale](scale-to-0.7.0.md) has 20 minutes at 1.5M nodes/s, which need more than one disk.

**Old parents.** These are 30 s at 1.5M nodes/s on `old-forks`, loaded with 300M nodes, by nodes that have just started (`a8ed9ad`). Both kept the rate.

| `--memory` | parents read from the store | acknowledgement p99 | a billion nodes: GETs, cost | an ingest node's peak |
|---|---|---|---|---|
| 4GiB | 22% | 0.24 s | 11M, $5.41 | 1.7 GiB |
| 1GiB | 61% | **0.31 s** | 30M, $12.64 | **1.02 GiB** |

## Against the baseline

The engine without packs (`f795450`) and the one with them took turns, under one generator, with a new seed for each pair. No query of the baseline
ended within the window, so its figures are for first, cold queries: compare them also with the cold burst above.

    rootline bench --program BUILD --nodes 20M --writer-changes 500 --phases rare --warmup 3 --seconds 10

| three runs | query p99 | acknowledgement p99 |
|---|---|---|
| baseline | 28.8, 30.3, 30.7 s | 0.25, 0.24, 0.24 s |
| with packs (`d9086a5`) | 0.14, 0.21, 0.16 s | 0.24, 0.25, 0.23 s |

## What limits the misses

| miss | cause |
|---|---|
| Pack lag at 6M nodes/s | Gathering. A job has three batches, and each takes 5 s to read nearly all the job's blocks again, against 1.3 s to write. A second run, of 90 s at `811a3a5`, reached 34 s of lag and an acknowledgement p99 of 0.38 s |
| `scatter`: pack lag | Its 4,096,000 live lineages each need a pack for every 64 nodes, and all reach their anchors together. One packer writes about 15,000 such packs a second, and 23,000 are needed ([journal](errands.md)) |
| `scatter`: warm p99 | The up to 72 nodes below the first pack are each in another block, so a new leaf takes about 100 reads in 5 rounds |
| Acknowledgements beside queries | The cores are all in use, and the store's latency alone makes 0.22 s. Appends take about 5 cores, mostly for each batch and not for each node |
| Merge lag when a compact node dies | The others take over once it has been silent for 2.2 s, and then have twice the work |
| A key or a common ancestor on a node just started | It first reads the tree's descriptor, manifests and file indexes, one after another |
| Memory at 1 GiB and below | At `--memory 256MiB` an ingest node with thousands of connections peaked at 300 to 327 MiB. The cause was not traced |

## Beside other systems

The p99 of a warm burst of 200 on a tree of 20M nodes, decoded to Arrow tables, in three alternating rounds at `a8ed9ad`. Everything ran on 12
cores of a machine whose other 20 were busy. The ratios are to the better of ClickHouse and LMDB in the same round, which took 3.5 to 4.6 s for faults
and 5.9 to 8.4 s for all events. The [journal](peers.md) has the method, and a quieter run in which LMDB took 3.5 s.

| the Python client | faults (target 5x) | all events (target 2.5x) |
|---|---|---|
| 200 connections in 12 processes | 0.46 to 0.67 s: 5.2, 10.0, 7.8x | 1.31 to 1.46 s: 4.5, 6.0, 4.3x |
| the same without its cache of decoded batches | 0.51 to 0.98 s: **3.5**, 6.0, 8.4x | 1.94 to 2.17 s: 2.9, 4.4, 2.9x |
| 12 threads in one process, as the peers are driven | 1.45 to 1.62 s: **2.2, 2.9, 3.0x** | 1.32 to 2.33 s: 2.6, 4.2, 4.8x |
| the same without its cache | 2.04 to 2.31 s: **1.5, 2.3, 2.1x** | 5.28 to 6.36 s: **0.9, 1.5, 1.2x** |

The peers run inside the client, in native code. In one process Rootline's limit is Python's lock, and without the cache also decompression.

## Clients

Single runs of version 0.1.0 on a busy machine, so without the clients' cache. These are seconds on the `search` tree of 300M nodes, for leaves
about 395,000 deep that had not been asked for, on a running query node:

| | first 100 crashes | an absent key | last 200 faults | path, faults | path, all events | common ancestor | diff |
|---|---|---|---|---|---|---|---|
| command line | 0.40 | 0.13 | 0.20 | 0.17 | 0.65; to Parquet 0.90 | 0.24 | 0.28 |
| Python | 0.54 | 0.09 | 0.17 | 0.17 | 0.28 | 0.10 | |

| what | target | measured | command |
|---|---|---|---|
| Python writer, durable | 100,000 nodes/s | 191,000 to 204,000 | `python/benchmarks/speed.py` |
| A path of 400,000 in Python, against Rust | 1.5x | 67 to 92 ms against 175 to 185 ms | the same, and the client's `path_speed` example |
| The web page's first rows | 1 s | 0.32 s on that tree; 0.56 to 0.60 s on a small one and a cold node | `python/benchmarks/page_speed.py` |
| Import of 10M shuffled rows | bounded memory | 37 s and 310 MB; memory grows by 20 bytes a node | `rootline import` |
