# Cells against spans at the full rate

**Cells are chosen.** In `search` the two designs are about level, and cells need half the cold reads and a fifteenth of the levels' requests. In `relay` cells
answer sooner while they take more appends. It took three changes: copies, trunks, and [a merge at rest](#shreds-after-a-fast-load). **No target for the p99 is met.**
[The choice](#the-choice) has the last figures. The tables before it are from before that merge, and *patched* in them means with copies and trunks.

## Method

    journal/compare-levels target/release/rootline cells search --seconds 45

The script has since lost the argument `cells`, since only that design is left.

Each run loads 20 million nodes with keys, 400,000 deep. Then 4,000 writers offer 1.5M nodes/s for 45 s, beside 200 queriers whose caches are off.
Two cold bursts follow. Every answer is checked. The machine has 32 AMD EPYC cores, and runs two nodes of each role, the store and the load.

**Each row is one run, and the runs are short.** Cells had no first merge in `search`, and no second in any shape. Spans had hardly begun their upper
levels. So the lag is not shown to be flat. *Stolen* is the time that the machine's cores waited for their host, which spoils a run's warm p99.

## The figures

Cold figures are of the two bursts. Their rounds are medians, and their reads are those of one query node. Dollars are for all requests.

| `search` | stolen, s | M/s | ack p99, s | warm p99, s | queries/s | CPU ms | cold p99, s | rounds | reads | worst lag, s | $ an hour |
|---|---|---|---|---|---|---|---|---|---|---|---|
| spans | 50 | 1.50 | 0.56 | 0.71 | 580 | 12 | 0.61, 0.65 | 7, 7 | 2,899, 2,820 | 14 | 13 |
| spans | 233 | 1.49 | 1.35 | 1.16 | 470 | 11 | 0.83, 0.90 | 7, 7 | 2,832, 2,834 | 19 | 11 |
| spans | 9 | 1.50 | 0.78 | 0.53 | 724 | 11 | 0.55, 0.68 | 7, 7 | 2,769, 2,890 | 14 | 13 |
| cells | 67 | 1.50 | 0.38 | 0.93 | 334 | 26 | 1.36, 1.42 | 8, 4 | 2,324, 1,378 | 18 | 7.9 |
| patched | 263 | 1.50 | 2.15 | 1.05 | 509 | 11 | 0.62, 0.59 | 8, 8 | 1,276, 1,260 | 23 | 8.9 |
| patched | 4 | 1.50 | 0.38 | 0.48 | 755 | 11 | 0.49, 0.57 | 8, 8 | 1,094, 1,217 | 18 | 9.8 |
| patched, with the old crowds and no trunks | 49 | 1.50 | 0.37 | 0.88 | 382 | 26 | 1.49, 2.31 | 8, 2 | 2,539, 1,198 | 15 | 8.0 |
| patched, with the old crowds | 26 | 1.50 | 0.39 | 0.51 | 687 | 11 | 0.56, 0.59 | 8, 8 | 1,331, 1,293 | 16 | 9.8 |

| `islands` | stolen, s | M/s | ack p99, s | warm p99, s | queries/s | CPU ms | cold p99, s | rounds | reads | worst lag, s | $ an hour |
|---|---|---|---|---|---|---|---|---|---|---|---|
| spans | 30 | 1.50 | 0.41 | 0.88 | 570 | 13 | 1.38, 1.43 | 8, 8 | 7,417, 6,902 | 19 | 14 |
| patched | 15 | 1.50 | 0.37 | 0.73 | 482 | 17 | 1.43, 1.61 | 7, 8 | 8,410, 7,942 | 14 | 11 |

| `relay` | stolen, s | M/s | ack p99, s | warm p99, s | queries/s | CPU ms | cold p99, s | rounds | reads | worst lag, s | $ an hour |
|---|---|---|---|---|---|---|---|---|---|---|---|
| spans | 9 | **0.70** | **25.5** | 1.56 | 473 | 20 | 1.33, 1.40 | 8, 8 | 7,884, 8,324 | 36 | 22 |
| cells | 38 | 1.32 | 7.2 | **8.4** | 109 | 76 | **10.4, 8.8** | 8, 8 | 9,352, 9,832 | 20 | 11 |
| patched | 25 | 1.38 | 5.3 | **6.2** | 153 | 50 | 1.24, 1.56 | 8, 7 | 3,598, 4,027 | 17 | 13 |

The warm figures of `relay` are not at equal loads: with spans it took half the appends. Its warm queries took up to 17 rounds with cells, and 5 with spans.

| the levels, for an appended node | µs | bytes read | bytes written | requests a million |
|---|---|---|---|---|
| `search`, spans | 0.39 to 0.45 | 64 to 76 | 5 to 6 | 472 to 548 |
| cells, windows only | 0.84 | 41 | 31 | 28 |
| patched, windows and trunks | 0.73 to 0.91 | 36 to 43 | 26 to 34 | 24 to 30 |
| `islands`, spans | 1.6 | 119 | 52 | 379 |
| patched, with some first merges | 1.3 | 77 | 65 | 314 |
| `relay`, spans, lowest level only | 1.9 | 125 | 46 | 420 |
| cells, with some first merges | 2.0 | 91 | 69 | 85 |
| patched, likewise | 2.1 | 85 | 73 | 66 |

## What was slow

- **Pieces, and not reads.** A burst read less with cells, and still took twice as long. A path earns a promotion in 4,096 nodes, and each adds a
  loose stay and a cell. So a path has about 100 of each, which every query finds, plans and sends anew.
- **Rows in place of copies.** Only a second merge made copies, and never where all is trunk. In a profile of a query node in `relay`, the
  top functions were ZSTD's, in both directions. A burst there decodes and encodes most of the tree.

## The patch

| change | what it does |
|---|---|
| Copies at once | Any job stores a chain of 2,048 nodes as a copy. Its end stays rows, for as long as the cell's longest dead end, since only a whole copy is sent as it is |
| Trunks | Once a high node has a descendant 4,096 deeper, the path up to the next high node is copied if promotions have broken it up. The row names that copy in place of its exits, so it takes no index and no routes |
| Narrow cells are no crowds | 128 nodes for each step in depth do not count. A fast load then has few promotions. A tree that grew slowly still has them, and the rows with the old crowds stand for that |
| Rows in a job of their own | A window only adds its tops to a bounded list in the manifest |
| `Recall` keeps rows and pages | The story of a union with no cache now passes with cells |

**Trunks alone make the gain in `search`.** The two rows with the old crowds differ only in them: 26 against 11 ms a query, and a cold p99 of 1.5 to 2.3 s
against 0.6. Without them the rest of the patch gains nothing there. In `relay` the cold p99 fell from 9 or 10 s to under 1.6. That is probably
due to copies and narrow cells, but the changes were not measured apart there. The old crowds are `narrow_width: 0`, and no trunks is `MOST_TRUNKS = 0`.

The story in which a time filter must skip parts of a path passes too, since copies have times. A page of rows still has none.

## Wrong guesses

- *Rows delay the windows.* With rows in their own job the worst lag in `search` was 15 to 23 s, against 18. No gain is shown.
- *A climb with one bushy file needs only one page of routes.* A story then took 61 rounds where it allows 60, and passed once that was undone.
- *Narrow cells must be spared their promotions.* With trunks, `search` is as fast without that rule. It is unproven in other shapes, so it may go.

## Trunks in the manifest and in `verify`

The manifest counts the trunks' files and bytes, since only rows name them. `verify` reads each trunk whole, and holds it against its row and the blocks.
A bad one is a fault of the spine, which a repair forgets with all its trunks. The rows are made again at once, and the trunks as new paths pass through them.

## Shreds after a fast load

Warm queries in `relay` took 5 to 6 s. **Hot leaves of the history were as slow as fresh ones,** with a median of 1.8 s against 2.0, so the fresh ends were not the cause.
A query cost 72 ms of CPU and read 1.9 MB, where spans took 20 ms and 0.16 MB. The top functions of a query node were ZSTD's, and those that turn rows into columns.

The load grows 50 lineages at 22,000 nodes a second, and each changes its partition every 800 nodes. A window takes what each partition has merged, and those end up to 5 s apart. So a path
goes back and forth between two windows, in pieces that are too short for a copy. The load makes about six windows, and no merge was due before 17. A page of rows is cached both as it is stored and
as it is sent, so the tree no longer fitted the cache, and each miss was encoded again. This was inferred from the profile and the bytes, and no pieces were counted. An imported tree would have stayed so for ever.

| change | why |
|---|---|
| A tree with no other work merges its last windows, if they have over 256 MiB and no giant cell | It joins the shreds into copies. The lag counts it, so a load takes 2 to 11 s longer to catch up |
| A cached copy has no list of ids | That took 8 bytes a node, or an eighth of the cache here. The copy's head has them too |
| Decoding a page does not count as a use of its frame | Each fresh leaf brought a dozen frames that then outranked the trunks |

They were measured only together. At 700,000 nodes a second the first build's p99 fell from 2.8 to 1.1 s during the run, which had a first merge. That suggests that the merge gains most.

| not built | why |
|---|---|
| Copies from 512 nodes on | It fits stays of 800 nodes, and not the benchmark's usual 100 |
| Trunks for shredded stretches | They would store such a tree twice for ever |
| Windows that cut all partitions at one time | It is the cure for a tree that is asked *during* such a load, which is still slow. But the blocks at each cut would be read twice, and a fresh leaf would need more blocks |

My wrong guesses were the shared pages of fresh leaves, the query node's memory for replies, and slow owners. Loads of 1 and 4 million nodes on one ingest node did not show it, and took 7 to 16 ms a query.

## The choice

The method is the same, on a quiet machine. Each row is **one run**, of 35 s in the first table and 22 s in the second, with one cold burst. The runs of a table took turns on one machine.

| before the merge at rest | M/s | ack p99, s | warm median, p99, s | queries/s | CPU ms | reads | cold p99, s | a node's cold reads | $ an hour |
|---|---|---|---|---|---|---|---|---|---|
| `search`, spans | 1.50 | 0.46 | 0.24, 0.42 | 788 | 10 | 6.8 | 0.58 | 2,840 | 13 |
| cells | 1.50 | 0.38 | 0.27, 0.47 | 704 | 11 | 4.3 | 0.56 | 1,348 | 8.8 |
| `relay`, spans | 0.81 | 17.5 | 0.36, 1.39 | 494 | 20 | 35 | 1.31 | 7,174 | 21 |
| cells | 1.35 | 4.6 | 1.92, 5.41 | 115 | 72 | 62 | 1.54 | 3,531 | 15 |
| `relay` at 0.7M, spans | 0.44 | 13.4 | 0.24, 1.20 | 638 | 17 | 29 | 0.95 | 6,473 | 22 |
| cells | 0.70 | 1.0 | 0.61, 2.62 | 333 | 33 | 18 | 0.97 | 3,475 | 12 |

| with it | | | | | | | | | |
|---|---|---|---|---|---|---|---|---|---|
| `relay`, spans | 1.00 | 8.6 | 0.36, 1.07 | 535 | 20 | 25 | 1.70 | 7,549 | 18 |
| cells | 1.33 | 3.9 | 0.41, **0.80** | 468 | 14 | 8.5 | **1.13** | 3,364 | 10 |
| `search`, cells | 1.50 | 0.38 | 0.25, 0.44 | 769 | 10 | 3.6 | 0.55 | 1,138 | 8.1 |
| `islands`, cells | 1.50 | 0.39 | 0.29, 0.51 | 654 | 12 | 3.8 | 1.65 | 7,142 | 8.9 |
| `shuffle`, cells | 1.10 | 7.2 | 0.33, 0.58 | 583 | 13 | 5.2 | 1.60 | 4,013 | 8.5 |
| `hubs`, cells | 1.50 | 0.38 | 0.30, 0.56 | 638 | 11 | 3.6 | 0.91 | 1,342 | 7.8 |

In `search` the warm p99 of cells is 5 to 10% over the best run of spans. The earlier quiet runs had them 10% under it. One run each cannot tell them apart.

## The roofline

**Warm queries are bound by the cores, which the nodes share with the generator.** Hot, fresh and unseen leaves now have the same latency, and the first byte comes after a tenth of it.
200 queriers who wait for their answers make the mean 200 divided by the rate. A reply has 9 MB, and costs the node 10 ms and the generator about 9. The two get 15 cores, which gives 790 a second and 0.25 s.

| of a query node in `search`, on a busy machine | ms |
|---|---|
| the kernel, mostly TCP. Its one copy is 1.0 | 3.6 |
| finding, planning and handing over the pieces. The allocator has 0.5, and no other function over 0.1 | 3.9 |
| decoding and encoding the ends | 1.1 |

The generator spends 40% in the kernel and 15% on hashing replies. With only the kernels and the hash, a query would take about 8 ms in all, for a mean of 0.11 s and a p99 near 0.2.
So 0.3 s needs a third less work on both sides together, or fewer bytes. The profile has no single place that would give it.

**Cold bursts in interleaved shapes are bound by bytes and rounds.** 200 paths on different trunks read 5.3 to 6.6 MB each, or over 1 GB, through one stand-in store, in 7 to 9 rounds.

## Crashes that nobody has asked for

    rootline bench --nodes 5M --depth 100k --crash-every 50021 --rate 0 --phases cold --samples 6

A node that has answered for 64 other leaves is asked for 24 crashes in turn. With cells they took a median of **5 reads**, a mean of 6.4 and at most 37. With spans those were 20, 21 and 35.
Both took a median of 2 rounds. These are single runs on a busy machine, before the merge at rest. Windows pin crashes, so no further change was made.

## Other shapes

`comb`, `late` and `slow`, and `search` and `relay` with merges of three runs, ran at 75,000 nodes a second on a machine with a load of 150, and at a low priority. `comb` took at most 2 rounds.
`search` took up to 16 with those early merges, which drop more ends. In the other three the levels lagged by 30 to 100 s, so they say little. But **`late` took 35 rounds and 5,700 reads for a path**, so look at it first. `best` and `beam` did not finish.

## What remains

1. Three runs of each, of over 20 minutes, at the full rate.
2. Cold bursts in `islands` make 7,100 reads on a node, twice those of `relay`. They have not been traced.
3. A tree with a giant cell gets no merge at rest.
4. A light tree's path was not worked on, and not measured with cells.
