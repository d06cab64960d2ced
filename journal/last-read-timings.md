# The last timings of the main job

After [sending in order](sending-in-order.md) the targets were still missed. All figures are from `compare-reads` on 32 cores. Trials are single runs with seed 9113, made with [these switches](rivals/read-priority-switches.patch).

## Where the cores go
| warm `search`, by `perf` in four runs | cores | of those |
|---|---|---|
| query nodes | 8.3 to 9.4 | writing to sockets 3.8 to 4.3, half of it the copy |
| generator | 8.0 to 9.3 | reading sockets 2.6, hashing replies 1.1 |
| ingest nodes | 7.0 to 7.8 | |
| store | 1.1 to 2.5 | |
| idle | 4.1 to 5.0 | twice the I/O threads did not fill them |

## The rooflines
- **Warm `search`: the miss is not explained.** Sending, receiving and hashing a reply take 8 ms. About 20 cores are left by appends, which allows 2,500 queries a second and a p99 near 0.12 s. We reach 930.
- **CPU for a query: not explained.** The socket takes 4.2 ms of 8.9. The rest is flat, with no function above 0.3 ms.
- **Cold `search`:** seven rounds of about 50 ms and 0.1 s of sending give 0.45 s. That explains today's time, but five rounds should do.
- **Cold `shuffle` and `relay`: bound by our own CPU, which is no roofline.** Query nodes take 11 to 13 CPU s while appends leave about 13 cores. Of 12.6 s, page faults were 2.0, requests to the store about 2, Arrow's writer 1.3 and sockets 1.4. Their warm misses are not explained either.

## Trials
| | warm p99 ms / queries a second | cold p99 ms / CPU s | cores that the host took |
|---|---|---|---|
| `search` before | 480 / 857; 392 / 993 | 630 / 4.9; 505 / 3.9 | 0.6; 0.1 |
| 16 turns | 381 / 907 | 578 / 4.5 | 0.7 |
| that, and freed memory kept 10 s | 370 / 967 | 492 / 4.1 | 0 |
| 16 turns and threads | 375 / 965 | 534 / 4.5 | 0.4 |
| **columns without Arrow's writer, and `crc-fast`** | 472 / 783 | 574 / 4.6 | 0.7 |
| those, and compaction at niceness 15 | 419 / 832 | 617 / 4.5 | 0.8 |
| those, and query nodes at niceness 2 | 339 / 965 | 536 / 4.4 | 0.2 |
| those, and huge pages | 396 / 897 | 591 / 4.3 | 0.3 |
| `shuffle` before | 922 / 462 | 1,934 / 12.5 | 0.1 |
| huge pages and kept memory | 715 / 477 | 1,644 / 9.1 | 0.7 |
| **columns and `crc-fast`** | 994 / 426 | 1,452 / 11.9 | 0.1 |
| all four, and compaction at 15 | 1,040 / 332 | 2,222 / 10.8 | 0.5 |
| all four, and query nodes at 2 | 832 / 376 | 1,704 / 9.0 | 0.4 |

No p99 moved beyond the noise. The two bold changes were kept. They were not timed apart, and **show no gain beyond the noise** but perhaps 5 to 9% of a cold burst's CPU in `shuffle`. Huge pages saved 10 to 27% of that and deserve a proper trial. Niceness 2 raised the acknowledgements' p99 in `shuffle` from 334 to 619 ms.

## `relay`
It is no passing stall. In three runs of three, appends fell from about the 14th second to the end, down to 0.6 to 0.8M a second. In the two that were traced, a slot's write went from 100 to 250 ms and its look from 1 to 60 ms or more, while encoding stayed quick.
I guessed at the parents' cache and at a moved partition, but no parent came from the store and none moved. My present guess is that owners stop keeping the heads, so that queries crowd the stand-in store. It is not proven.

## The final runs
Seed 8467, in the order in which they ran. Cells are p99s in ms.

| | 0.8.0 warm | cold | 0.7.0 warm | cold |
|---|---|---|---|---|
| `search` | 539, 404, 335 | 537, 553, 497 | 872, 921, 881 | 1,042, 912, 868 |
| `islands` | 681 | 1,116 | 5,277 | 3,560 |
| `shuffle` | 887 | 2,136 | 9,268 | 5,667 |
| `relay` | 941 | 2,358 | not run | not run |

Acknowledgements in `search` took 153 / 307 ms against 272 / 505. Time ran out before the repeats, the first version, lone queries, faults, eight stores, hand-overs, the bill, `wide`, `sleepers` and `trickle`.
An earlier build answered 2,000 queriers in 1,000 small trees on one machine with a p99 of 0.85 s, and stored 1.2 bytes for a byte of body in `search` and about 3 in the other three shapes.

An overloaded query node still takes owners for late after a fixed 80 ms and reads the store, which adds to its load. That patience should follow the store's hedging delay. This was not built.

## Against the first version

`bench --program` with a build of f795450 was still starting its cluster at its limit of 45 s, in three tries of three. The cause was not traced, so the two versions have not run the same work. [The baseline](baseline.md) has the first version's own figures.
