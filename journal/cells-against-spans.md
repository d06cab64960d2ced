# Cells against spans at the full rate

**As the engine stands, spans answer queries faster in `search` and `relay`, so they stay the default.** With
copies and trunks, cells are level or a little ahead in `search`, with under half the cold reads and a twentieth
of the levels' requests. In `islands` the two are then about level. That patch is now in the engine. Neither design holds `relay`.

## Method

    journal/compare-levels target/release/rootline cells search --seconds 45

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

## What stands in the way of cells

1. **Warm queries in `relay`.** They have not been traced. A fresh leaf has about nine nodes in a shared page of each window, and decodes all those pages.
2. **Acknowledgements in `relay`** take seconds with either design, so that limit is probably in ingest.
3. The worst lag is 14 to 23 s, and the log's own merge is 5 s of it. No run meets the warm target of 0.3 s in `search`. The levels' CPU in `relay` is over 2 µs before any second merge.
4. A run of over 20 minutes, three times for each design, and the other shapes.
