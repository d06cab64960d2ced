# The read path: fewer bytes, fewer rounds, and heads on demand

## The problem
After [shared columns](shared-columns.md), every target of the main job was still missed. A deep cold path reported 9 to 11 rounds. Each query node took every head and key of each log that it followed.

Loaded figures are single runs of `compare-reads` on a virtual machine with 32 cores. Those before and after are from different machines of one kind and different seeds (51 and 83), and the later build also has a faster commit and another queue for
admission. So **only the table of each change by itself says what these changes gained**. Those figures are from a machine that other work kept at a load of 10 to 230, so trust their counts more than their times.

## Where the time went
| before | warm p50 / p99, ms | slowest 1%: total / to the first byte / rounds | cold burst: p50 / of that to the first byte / p99 | queries a second | CPU ms |
|---|---|---|---|---|---|
| `search` | 279 / 633 | 698 / 80 / 1.5 | 594 / 480 / 681 | 669 | 12 |
| `islands`, with Reno | 364 / 1,371 | 2,205 / 623 / 5.4 | 1,978 / 1,127 / 2,252 | 510 | 19 |
| `shuffle`, with Reno | 684 / 1,279 | 1,399 / 330 / 2.9 | 2,011 / 1,451 / 2,318 | 286 | 23 |

- **Warm, the slowest queries wait for their bytes** and not for the store. In `search` the cores went to ingest (7.4), query nodes (7.8), the generator with its writers and checks (7.4), the store (1.6) and compaction (0.7).
- `perf` gave the kernel 62% of a warm query node in `search` and 50% in `islands`. The rest is flat: allocation, cache lookups and futures for each of a reply's parts. Encoding is 4 to 6%.
- **Cold, they wait for the first byte.** In a burst on `islands`, 30 to 37% of all CPU was the kernel zeroing new huge pages. A node touched 1.06 GB to read 0.28 GB.

## The roofline
`read-path/sockets.c` moves bytes over loopback and does nothing else. Cells are GB/s, and the sender's + the receiver's CPU ms for a MB.

| | 4 pairs | 10 pairs |
|---|---|---|
| as the server does, with the machine's BBR | 8.9, 0.40 + 0.31 | 16.0, 0.50 + 0.54 |
| Cubic | 9.5, 0.34 + 0.40 | 17.0, 0.47 + 0.56 |
| Cubic and a send buffer of 200 KiB | 9.2, 0.29 + 0.33 | 17.6, 0.31 + 0.46 |
| `sendfile` from memory | 5.6, 0.42 + 0.65 | 12.4, 0.48 + 0.75 |

So the 7.3 GB/s that the earlier entry took for the machine's limit was only what our code reached. A reply of 9 MB costs the server 4.5 ms and the client 4.9. The 13 or so cores that queries and their clients get could carry 1,400 a second, for a mean of 0.14 s.
The p99 has been about 1.9 times the mean, which puts its floor near 0.27 s. `search` and `islands` are now just within twice that, and `shuffle` and `relay` are not.

A node that has just started needs five rounds at best: the descriptor, the manifests, a file's index, the leaf's head, and the spans. A table of rows that is not read whole adds one, and so do common events.

## Each change by itself
| change | measure | without | with |
|---|---|---|---|
| Depths and evenly spaced offsets are written as Zstandard sequences by our own code | a keyed path for rare kinds, bytes a node | 22.7 | 18.2 |
| | the mix's mean reply, MB | 11 | 9.0 |
| Owners send indexes, and heads only by id, which they keep past the merge | bytes from owners for each appended node, roughly: `islands`, `relay` | 18, 25 | 4, 9 |
| The same, with the store checked once for each log | a fresh leaf's p50 / p99 in `islands`, ms | 60 / 155 | 43 / 118 |
| | in `relay` | 95 / 234 | 56 / 182 |
| A snapshot is one proof if the ties show no missing parent, in place of three | a search during appends, ms: `islands`, `relay` | 757, 1,103 | 334, 494 |
| The leaf's head brings those before it, a span's events follow its own head, and rounds are counted properly | reported rounds on the same `islands` data: faults, logs | 8, 9 | 7, 7 |
| | their ms, medians of seven | 343, 337 | 363, 287: noise |
| Only the manifests in use are renewed | manifests read for four paths in one partition of 8, and of 48, in a story | 34, 194 | at most 7 |
| No huge pages in query nodes | a cold burst's peak memory in three pairs of runs, GB | 1.00 to 1.06 | 0.67 to 0.73 |
| | its p99, s | 6.2, 2.5, 1.5 | 3.6, 4.4, 1.9: noise |
| A stored frame is cut into columns once | not measured alone; parsing was about 2.5% of a node's CPU | | |

**Part of the fall in rounds is bookkeeping.** A query that waited for a read which it had itself begun earlier counted that read's rounds again. Traces of paths that reported 9 or 10 rounds show about 7. A story now holds the header against the elapsed time. It passes without the leaf's earlier heads too, so their own gain is not shown.

In these runs the querier came to ask about most of the 400 writers. The owners' bytes should fall further where a smaller share of the lineages is asked for.

Ingest nodes' peak memory rose by about 0.3 GB in those runs. The later build also merges light logs from memory, and the two were not told apart. The budget for kept heads is 6% of the engine's memory, up from 2%, and the cache of parents gave up 2%.

## After
| | warm p50 / p99, ms | slowest 1% | cold burst | queries a second | CPU ms |
|---|---|---|---|---|---|
| `search`, without huge pages, on a later build | 238 / 509 | | 541 / not recorded / 632 | 768 | |
| `islands`, without huge pages | 246 / 470 | 524 / 72 / 1.1 | 1,021 / 867 / 1,267 | 776 | 11 |
| `shuffle` | 479 / 954 | 1,023 / 129 / 1.5 | 1,487 / 1,050 / 1,728 | 397 | 17 |
| `relay` | 381 / 1,280 | 1,490 / 1,432 / 3.6 | 1,536 / 1,232 / 1,728 | 501 | 17 |
| `search` without keys, rare kinds | 9 / 54 | 67 / 63 / 0.1 | | 13,704 | 0.65 |
| spoiled: `search` | 1,030 / 1,931 | | p99 2,447 | 185 | 16 |
| spoiled: `search`, without huge pages | 742 / 1,488 | | p99 2,067 | 252 | 15 |
| spoiled: `islands` | 899 / 2,112 | | p99 3,688 | 215 | 22 |

The host took 1,098 s of CPU from the two runs of `search`, and 459 s from the two of `islands`. I take it that the first of those bore it, but the count does not say. So whether huge pages change the speed is open.

In `relay` the slowest queries waited for their first byte, and acknowledgements had a p99 of 1.04 s in the same run. That suggests a stall of an owner or the store. It was not traced.
Rare kinds without keys have their old p99 again, but at 13,700 a second against 0.7.0's 17,200, which is still unexplained.

## Options that lost, and wrong guesses
| | result |
|---|---|
| Reno in place of BBR on the server's sockets | 739 queries a second against 669, which is within the noise. With two pairs on a busy machine the test program had promised 1.7 times |
| A send buffer of 256 KiB with that; and twice the I/O threads too | 703; 695 |
| Taking heads from an owner with no indexes at all | Not built. A node's view is what notices that the store has gone back, so heads outside it would need a second such check. An index is about 20 bytes a block |
| Owners keep merged heads for 20 s | Fresh leaves got slower: 64 ms against 52 in `islands`, and 92 against 70 in `relay`. A slow writer's path takes longer than that to reach the levels. It is now up to 60 s, as memory allows, which by estimate is 11 s at the brief's rate |
| Neighbouring heads with every lookup | Their keys then came a round after them, which a story caught. Only the leaf's lookup takes them |
| A span's row says where each kind's frame is | Not built. It would save a round for common events, but only where the path's last blocks do not take as long |

## What is left
- A reply's few hundred parts each cost a recipe, cache lookups and a write. A cached list of the trunk's chunks could save most of the 35 to 45% of CPU that is spent outside the kernel.
- Nothing is sent before the whole path is proven, though the trunk is at hand one to three rounds earlier.
- A proof of a busy log still walks the store. Its owner could instead answer once the pieces in flight are committed.
- A query node still takes the indexes of all unmerged pieces in the partitions that it touches.
