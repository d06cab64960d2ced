# Rootline beside ClickHouse and LMDB

The target: in a burst of 200 path queries, a p99 that is 5 times better than the better peer's for faults, and 2.5 times
for all events. It was measured twice, and every timed answer was right. [docs/performance.md](../docs/reference/performance.md) has the second
comparison, at `a8ed9ad`, through the Python client and with three whole rounds. That one ran on 12 cores of a machine whose other 20 were
busy, which slowed both sides: LMDB took 5.9 to 8.4 s for all events, against 3.5 to 4.6 s in the first. Held against the peers' best bursts of the
*first* comparison, its 200 connections would be 4.7 to 6.8 times better for faults, and 2.4 to 2.6 for all events.

| p99 in the second comparison, s | faults, 12 connections | faults, 200 | all events, 12 |
|---|---|---|---|
| ClickHouse | 3.47, 4.63, 4.28 | 5.63, 6.17, 5.37 | 18.9, 18.4, 18.0 |
| LMDB | 4.39, 6.22, 4.54 | 5.01, 6.06, 5.27 | 5.94, 8.44, 6.31 |

The rest of this page is the first comparison, at `d94dfbb`, which led to the [clients' cache](client-decoding.md).

| p99, warm, decoded to Arrow tables | faults | all events |
|---|---|---|
| the better peer's best burst | 3.15 s (ClickHouse) | 3.46 s (LMDB) |
| Rootline, 200 connections from 12 processes | 0.39 to 0.45 s: **7.0 to 8.2x, met** | 1.49 to 1.65 s: **2.1 to 2.3x, missed** |
| Rootline, 12 connections from one process, as the peers are driven | 1.22 to 1.65 s: **1.9 to 2.6x, missed** | 2.22 to 2.46 s: **1.4 to 1.6x, missed** |

Rootline has two rounds where three were planned; see [What went wrong](#what-went-wrong).

## Method

- **Machine:** cores 0 to 11 of a 32-core AMD EPYC virtual machine that ran nothing else, on a shared host. Rootline's
  store, six nodes and client all shared those 12 cores. Peers and Rootline took turns, three rounds each.
- **Tree:** 20M nodes from 32 interleaved writers, with 67 bytes of events a node, 1% of them faults. A path's nodes are 50
  ids apart on average. The 200 leaves are 392,004 to 399,932 deep. The generator and the peers' scripts are not in this repository.
- **Peers:** ClickHouse (chdb 4.6.0) with a skiptree in SQL, and LMDB 0.9.35 with a parent walk in C. Both run inside the client's
  process on warm local data, and send nothing. The *floor* sends one ready-made Arrow reply over loopback, then parses and
  validates it. Their scripts ran unchanged, less ClickHouse's two unrelated trials (a larger table and a dictionary).
- **Rootline:** the stand-in store under the `s3` profile, and two nodes of each role with default settings. The nodes went through
  the HTTP API in id order, in one stream, 65,536 a batch and 8 batches in flight. Nothing was reordered, so paths are as
  scattered as the peers'. Queries began once merging and packing had caught up. Nothing is written during queries.
- **Answers:** every node of the path, with its faults or all its events. After the clock stops, each reply is turned into the peers'
  one row for each event, and compared with the generator's row count and ordered CRC of all values.
- **Clock:** from the burst's start to the *last byte*, or until pyarrow has *decoded* the reply, on one thread. The wait for a
  connection counts. The peers' figures all end with an Arrow table, so *decoded* is the like-for-like one.

| cache | the query nodes |
|---|---|
| cold | have just started and answered nothing |
| warm | have just started and answered one burst for 200 other nodes of the same depths. The peers too get leaves that they have not just answered |
| repeated | have then answered these 200 leaves once already |

Those figures came from bare `http.client` calls. The script now goes through the Python client, with and without its
[cache of decoded batches](client-decoding.md), which is empty when a burst begins. It times only *warm* and *decoded*.
With the generated tree in `WORK/data`, and numpy and the client installed, three alternating rounds are:

    cargo build --release
    taskset -c 0-11 python journal/peers/compare.py WORK 'COMMAND THAT TIMES THE PEERS'

## Peers

Seconds, as p50 / p99. The last row shows how much the host interfered.

| peer | kinds | connections | round 1 | round 2 | round 3 |
|---|---|---|---|---|---|
| ClickHouse | faults | 12 | 1.81 / 3.15 | 3.79 / 7.24 | 2.23 / 4.15 |
| | faults | 200 | 4.26 / 4.46 | 5.01 / 5.16 | 5.91 / 5.97 |
| | all | 12 | 11.2 / 18.5 | 13.8 / 23.6 | 9.97 / 19.6 |
| LMDB | faults | 12 | 1.71 / 3.40 | 1.74 / 3.55 | 2.28 / 4.45 |
| | faults | 200 | 2.94 / 3.53 | 3.53 / 3.94 | 4.11 / 4.48 |
| | all | 12 | 1.82 / 3.46 | 2.20 / 4.15 | 2.43 / 4.60 |
| floor, plain (7.4 MB) | faults | 200 | 0.26 / 0.30 | 0.34 / 0.40 | 0.41 / 0.48 |
| floor, plain (35 MB) | all | 200 | 0.77 / 0.93 | 0.92 / 1.13 | 0.82 / 0.96 |
| floor, ZSTD (1.6 MB) | faults | 200 | 0.28 / 0.45 | 0.41 / 0.59 | 0.37 / 0.53 |
| floor, ZSTD (9.5 MB) | all | 200 | 0.99 / 1.28 | 1.16 / 1.54 | 0.98 / 1.28 |
| CPU seconds spent waiting for the host | | | 0.1 | 99 | 9 |

## Rootline

Seconds, as p50 / p99, in rounds 2 and 3, which waited 6 and 0.2 CPU seconds for the host. No query was retried.
A reply is 1.66 MB for faults and 11.4 MB for all events.

| kinds | connections | until | round | cold | warm | repeated |
|---|---|---|---|---|---|---|
| faults | 200 | last byte | 2 | 0.47 / 0.59 | 0.09 / 0.16 | 0.13 / 0.18 |
| | | | 3 | 0.36 / 0.38 | 0.09 / 0.16 | 0.09 / 0.14 |
| | | decoded | 2 | 0.59 / 0.74 | 0.40 / 0.45 | 0.36 / 0.43 |
| | | | 3 | 0.62 / 0.73 | 0.35 / 0.39 | 0.32 / 0.37 |
| | 12 | last byte | 2 | 0.93 / 1.30 | 0.50 / 0.89 | 0.54 / 0.98 |
| | | | 3 | 0.83 / 1.20 | 0.47 / 0.93 | 0.51 / 0.94 |
| | | decoded | 2 | 1.08 / 1.82 | 0.91 / 1.65 | 0.72 / 1.37 |
| | | | 3 | 1.09 / 1.65 | 0.71 / 1.22 | 0.61 / 1.11 |
| all | 200 | last byte | 2 | 1.43 / 1.71 | 0.30 / 0.39 | 0.32 / 0.46 |
| | | | 3 | 0.56 / 1.50 | 0.27 / 0.39 | 0.27 / 0.38 |
| | | decoded | 2 | 2.21 / 2.90 | 1.54 / 1.65 | 1.53 / 1.61 |
| | | | 3 | 1.23 / 1.88 | 1.35 / 1.49 | 1.22 / 1.38 |
| | 12 | last byte | 2 | 1.48 / 2.16 | 1.27 / 2.43 | 1.53 / 2.85 |
| | | | 3 | 1.28 / 2.16 | 1.23 / 2.20 | 1.19 / 2.26 |
| | | decoded | 2 | 2.35 / 3.77 | 1.30 / 2.46 | 1.53 / 3.01 |
| | | | 3 | 2.02 / 2.92 | 1.18 / 2.22 | 1.30 / 2.19 |

A whole cold burst made 1,089 to 1,149 store reads for faults and 2,202 to 5,138 for all events, in at most 11 rounds.
A warm one made 59 to 253, in at most 4.

| load | M nodes/s | stored |
|---|---|---|
| Rootline: acknowledged appends, one stream, `s3` profile; 2 to 4 s more to merge and pack | 1.6, 1.7 | 0.6 GB |
| ClickHouse: bulk, without computing the skiptree's levels (3.4 s) | 3.1, 1.5, 2.3 | 4.3 GB |
| LMDB: bulk | 6.1, 6.1, 4.1 | 2.0 GB |

## What limits it

- **All events: the client's decoding.** The last byte arrives after 0.39 s, 8.8 times sooner than LMDB's answer. Decoding then raises the
  client's CPU time from 2.2 to 2.6 s to 16 to 18 s, which is 1.3 to 1.5 s of all 12 cores. The target is 1.38 s, and the ZSTD floor
  itself takes 1.28 to 1.54 s. Uncompressed replies have a floor of 0.93 to 1.13 s; Rootline was not tried with them.
  Against LMDB's burst of the same round, not its best, the ratios are 2.5 and 3.1.
- **12 connections: a wait in each query.** A connection answers 17 queries in a row, at about 55 ms each for faults to the last byte,
  even when they are repeated and report almost no store reads. The same 200 queries take 0.16 s when sent together, so it is not the
  server's CPU. The cause was not found. A round trip to the store that queries share would fit, and so would the
  client's threads contending for Python's lock as they read chunked replies.

## What went wrong

Rootline's first round was stopped by its 200 s limit, during which the machine waited 280 CPU seconds for the host. The other
two took 182 and 161 s. Only the end of the output was kept, and the traceback displaced that round's figures. There was no time for
another, so each cell has two bursts, and the peers' best round has no Rootline round beside it.
