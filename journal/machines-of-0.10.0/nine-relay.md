
## load

merging or the levels had not caught up after 10 s

The generators' figures.

| row | figures |
| --- | --- |
| catching_up | seconds 10.1 |
| appends | seconds 46.9, nodes_per_s 257k, retries 0 |
| merge_lag_s | p50 7.59, max 10.4, end 0 |
| pack_lag_s | p50 11.5, max 14.4, end 12.2 |
| tree | nodes 12.1M, live_bytes 1.55G, per_body_byte 1.88 |

When the machines had finished.

| role | half, s | 90% | last | which was | its work to the mean | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bench | 59 | 59 | 59 | m126/rare | 1.99 | 64.3 | 646 | 11.2 | 5.62 |
| compact | 60 | 60 | 60 | m120/load | 0.372 | 56.6 | 766 | 2.02 | 2.56 |
| ingest | 48 | 48 | 48 | m118/load | 1.02 | 13.8 | 636 | 20.2 | 4.43 |
| store | 56 | 59 | 59 | m116/store | 0.721 | 63.2 | 620 | 1.94 | 3.77 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 2 bench, 8 cores | 2.6 | 3.2 | 0.0 | 8.2 | 86.0 |
| 3 compact, 12 cores | 3.0 | 5.2 | 0.0 | 6.8 | 85.0 |
| 3 ingest, 12 cores | 4.3 | 8.1 | 0.0 | 6.0 | 81.7 |
| 3 query, 12 cores | 0.2 | 1.5 | 0.0 | 1.2 | 97.1 |
| 12 store, 24 cores | 0.4 | 6.4 | 0.3 | 3.8 | 89.1 |

The least time for the work of these 46.9 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 14 | 0 | 2.75 | 0.551 | 0.00826 |
| compact | 14 | 12 | 3.85 | 0.366 | 0.004 |
| ingest | 73 | 36 | 5.81 | 1.97 | 0.004 |
| query | 0 | 0 | 0.781 | 0.00235 | 0.0886 |
| store | 12 | 63 | 3.19 | 0.422 | 0.525 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 14.8 | 6 | 31 | 0.152 | 5.05 | 2.48 | 83.8k | 26.6 | 656 | 24.4 | 11.1 |
| m119/load | 21.4 | 7.52 | 42.7 | 0.141 | 6.69 | 3.07 | 85.1k | 53.3 | 671 | 25.1 | 19.3 |
| m117/load | 12.4 | 5.82 | 29.2 | 0.0266 | 4.75 | 2.72 | 81.2k | 12.6 | 651 | 23.9 | 8.6 |
| m118/load | 11.1 | 4.83 | 22.3 | 0.273 | 3.88 | 1.74 | 85.3k | 13.9 | 647 | 24.1 | 5.29 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| level_merge | 14 | 0.0774 | 0.941 | 0.941 | 0.0324 | 1.14 | 0.774 |
| log_merge | 71 | 0.217 | 0.526 | 0.526 | 0.0673 | 0.332 | 15.4 |
| low_level | 11 | 1.33 | 2.32 | 2.32 | 0.379 | 10.5 | 12.1 |

## rare

the writers ended up to 372.5 s behind schedule; ack_ms leaves out 5043275 batches never sent

The generators' figures.

| row | figures |
| --- | --- |
| query_ms | p50 67.3, p99 768, max 31.2k, count 927k |
| query_first_byte_ms | p50 40.4, p99 555, max 31k, count 927k |
| query_rounds | p50 0, p99 6, max 28, count 927k |
| query_reads | p50 0, p99 41, max 204, count 927k |
| query_mean | depth 380k, reply_bytes 395k, store_bytes 132k, store_reads 5.4, retries 1.08e-06, dollars_per_thousand 0.00216 |
| query_slowest_percent | ms 1.22k, first_byte_ms 449, rounds 2.27, reply_bytes 411k, store_bytes 301k |
| query_p99_by_quarter_ms | first 864, second 720, third 864, fourth 656 |
| query_hot_ms | p50 30.4, p99 565, max 14.9k, count 371k |
| query_fresh_ms | p50 240, p99 967, max 12.2k, count 113k |
| query_unseen_ms | p50 174, p99 794, max 31.2k, count 443k |
| queries | with_warmup 936k, per_s 1.29k, reply_bytes_per_s 508M, waiting_for_checks_percent 0 |
| appends | nodes_per_s 851k, retries 0, batches_held_back 6.54M |
| ack_ms | p50 123k, p99 330k, max 373k, count 6.54M |
| merge_lag_s | p50 7.94, max 15, end 6.19 |
| pack_lag_s | p50 15.4, max 37, end 12.7 |
| tree | nodes 634M, live_bytes 96.1G, per_body_byte 2.22 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 2 bench, 8 cores | 17.8 | 37.5 | 0.0 | 10.4 | 34.3 |
| 3 compact, 12 cores | 25.0 | 20.1 | 0.0 | 7.9 | 47.0 |
| 3 ingest, 12 cores | 36.2 | 18.9 | 0.0 | 15.2 | 29.7 |
| 3 query, 12 cores | 40.2 | 29.9 | 0.0 | 12.2 | 17.8 |
| 12 store, 24 cores | 3.2 | 30.5 | 1.2 | 13.0 | 52.1 |

The least time for the work of these 720.0 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 47 | 509 | 398 | 316 | 0.373 |
| compact | 198 | 219 | 324 | 90.8 | 0.363 |
| ingest | 234 | 103 | 397 | 96.8 | 0.34 |
| query | 533 | 184 | 504 | 221 | 0.317 |
| store | 439 | 368 | 243 | 45.4 | 54.8 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 32.5 | 19 | 121 | 15.8 | 61.2 | 11.6 | 284k | 21.9 | 693 | 78 | 17.9 |
| m117/load | 33.1 | 20 | 141 | 20.3 | 69.7 | 9.58 | 337k | 10.9 | 679 | 91.4 | 24 |
| m118/load | 32.7 | 18.7 | 108 | 13.5 | 56.7 | 13.1 | 311k | 18.4 | 691 | 85.8 | 17.7 |
| m119/load | 31.6 | 18.2 | 109 | 12.7 | 55.9 | 12.2 | 202k | 36.5 | 709 | 56.6 | 12 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| archiving | 1.28k | 0.787 | 2.35 | 3.88 | 0.0913 | 14.6 | 16 |
| high_level | 266 | 5.3 | 12.6 | 13.3 | 0.953 | 47.1 | 42.3 |
| level_merge | 6 | 0.101 | 0.636 | 0.636 | 0.000117 | 0.00341 | 0.00331 |
| log_merge | 1.25k | 1.2 | 4.14 | 6.22 | 0.439 | 66.1 | 74.2 |
| low_level | 263 | 3.12 | 8.19 | 15.2 | 1.45 | 59.6 | 42 |
| table_merge | 1.48k | 0.115 | 8 | 19.5 | 0.228 | 29.9 | 28.5 |

Paths, until a node's socket has taken their last byte.

| node | paths | median, s | p99 | of the slowest 1% | finished, s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| m125/load | 349k | 0.015 | 0.556 | 5.04k | 720 | 8.28 | 645 | 196 | 75.5 |
| m124/load | 350k | 0.014 | 0.497 | 2.53k | 720 | 11.3 | 599 | 200 | 147 |
| m123/load | 228k | 0.024 | 0.495 | 1.74k | 720 | 25.9 | 616 | 137 | 216 |
