
## burst-mixed

a running cluster's query nodes are not restarted, so they may have been warm

The generators' figures.

| row | figures |
| --- | --- |
| query_ms | p50 973, p99 1.55k, max 1.85k, count 200 |
| query_first_byte_ms | p50 758, p99 1.13k, max 1.15k, count 200 |
| query_rounds | p50 11, p99 14, max 15, count 200 |
| query_reads | p50 106, p99 322, max 431, count 200 |
| query_mean | depth 358k, reply_bytes 7.82M, store_bytes 6.03M, store_reads 116, retries 0, dollars_per_thousand 0.0466 |
| query_slowest_percent | ms 1.71k, first_byte_ms 937, rounds 10, reply_bytes 11.1M, store_bytes 11.8M |
| appends | nodes_per_s 587k, retries 525, batches_held_back 13.2k |
| ack_ms | p50 3.87k, p99 7.72k, max 9.24k, count 17.7k |
| merge_lag_s | p50 8.2, max 17.8, end 17.8 |
| pack_lag_s | p50 8.2, max 17.8, end 17.8 |
| tree | nodes 15.4G, live_bytes 1.4T, per_body_byte 1.33 |

When the query nodes had finished.

| half, s | 90% | last |
| --- | --- | --- |
| 1.3 | 1.58 | 1.88 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 12 bench, 42 cores | 17.7 | 21.4 | 0.0 | 8.5 | 52.5 |
| 6 compact, 18 cores | 7.0 | 9.7 | 0.0 | 4.4 | 78.9 |
| 6 ingest, 24 cores | 19.5 | 16.6 | 0.0 | 22.1 | 41.7 |
| 12 query, 48 cores | 13.1 | 21.1 | 0.0 | 11.5 | 54.3 |
| 56 store, 114 cores | 1.6 | 11.4 | 0.5 | 3.6 | 83.0 |

The least time for the work of these 1.6 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 39 | 978 | 0.615 | 0.222 | 0 |
| compact | 69 | 88 | 0.264 | 0.0399 | 0 |
| ingest | 260 | 77 | 0.57 | 0.118 | 0.000349 |
| query | 987 | 797 | 0.539 | 0.224 | 0.00429 |
| store | 454 | 267 | 0.204 | 0.022 | 0.0436 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 64.8 | 12.2 | 119 | 14.5 | 88.6 | 13 | 147k | 36.8 | 555 | 41.8 | 23.8 |
| m60/load | 76.9 | 25.4 | 206 | 47.5 | 128 | 18.4 | 230k | 45.9 | 563 | 50.8 | 83.4 |
| m56/load | 59.4 | 18.4 | 119 | 12.4 | 118 | 10.3 | 219k | 40 | 580 | 76.3 | 38.3 |
| m59/load | 57.5 | 7.71 | 93.7 | 5.1 | 75.3 | 13.3 | 267k | 43.3 | 536 | 48.3 | 6.03 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| archiving | 7 | 0.277 | 0.481 | 0.481 | 0.174 | 21.7 | 23.9 |
| level_merge | 1 | 0.115 | 0.115 | 0.115 | 0.00414 | 0.0695 | 0.0691 |
| log_merge | 9 | 0.422 | 0.786 | 0.786 | 1.22 | 1.46 | 89 |
| table_merge | 5 | 0.0657 | 0.138 | 0.138 | 0.478 | 52.2 | 44.1 |

Paths, until a node's socket has taken their last byte.

| node | paths | median, s | p99 | of the slowest 1% | finished, s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| m66/third | 24 | 1.02 | 1.44 | 2 | 1.58 | 11.6 | 824 | 102 | 31.5 |
| m62/third | 12 | 1.13 | 1.73 | 1 | 1.88 | 47.4 | 608 | 53.1 | 30.4 |
| m72/third | 12 | 0.646 | 0.854 | 0 | 0.982 | 5.07 | 608 | 54.2 | 8.53 |
| m63/third | 24 | 0.865 | 1.15 | 0 | 1.28 | 7.26 | 503 | 112 | 64.5 |
| m70/third | 12 | 0.613 | 0.851 | 0 | 0.986 | 1.81 | 456 | 40.5 | 5.87 |
| m67/third | 20 | 1.09 | 1.36 | 0 | 1.53 | 49.9 | 597 | 76.6 | 17.6 |
| m73/third | 12 | 1.09 | 1.29 | 0 | 1.43 | 54.7 | 568 | 55.2 | 62.9 |
| m71/third | 12 | 0.64 | 1.12 | 0 | 1.27 | 2.39 | 385 | 45.5 | 18.1 |
| m64/third | 24 | 0.78 | 1.15 | 0 | 1.3 | 5.51 | 506 | 107 | 48.5 |
| m69/third | 12 | 0.999 | 1.34 | 0 | 1.51 | 29.7 | 613 | 64.4 | 21.3 |
| m68/third | 12 | 0.678 | 0.822 | 0 | 0.991 | 2.17 | 533 | 44.8 | 8 |
| m65/third | 24 | 0.904 | 1.19 | 0 | 1.36 | 18 | 626 | 98 | 44.8 |

## mixed

the writers ended up to 13.5 s behind schedule; ack_ms leaves out 178020 batches never sent

The generators' figures.

| row | figures |
| --- | --- |
| query_ms | p50 301, p99 904, max 1.98k, count 12.4k |
| query_first_byte_ms | p50 112, p99 429, max 1.13k, count 12.4k |
| query_rounds | p50 1, p99 6, max 21, count 12.4k |
| query_reads | p50 12, p99 111, max 344, count 12.4k |
| query_mean | depth 376k, reply_bytes 8.97M, store_bytes 446k, store_reads 21.7, retries 8.08e-05, dollars_per_thousand 0.00866 |
| query_slowest_percent | ms 1.08k, first_byte_ms 346, rounds 3.76, reply_bytes 13.7M, store_bytes 1.25M |
| query_p99_by_quarter_ms | first 912, second 984, third 880, fourth 808 |
| query_hot_ms | p50 178, p99 686, max 1.37k, count 4.93k |
| query_fresh_ms | p50 354, p99 961, max 1.72k, count 3.68k |
| query_unseen_ms | p50 384, p99 976, max 1.98k, count 3.76k |
| query_rare_ms | p50 256, p99 705, max 1.19k, count 8.04k |
| query_common_ms | p50 376, p99 960, max 1.81k, count 3.08k |
| query_all_ms | p50 509, p99 1.24k, max 1.98k, count 1.25k |
| queries | with_warmup 17.2k, per_s 609, reply_bytes_per_s 5.45G, waiting_for_checks_percent 0 |
| appends | nodes_per_s 870k, retries 1.72k, batches_held_back 137k |
| ack_ms | p50 8.17k, p99 12.9k, max 14.9k, count 191k |
| merge_lag_s | p50 14.1, max 20.6, end 14.4 |
| pack_lag_s | p50 19.3, max 29.7, end 16.1 |
| tree | nodes 15.4G, live_bytes 1.4T, per_body_byte 1.33 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 12 bench, 41 cores | 11.8 | 45.1 | 0.0 | 5.4 | 37.7 |
| 6 compact, 18 cores | 12.7 | 15.0 | 0.0 | 4.8 | 67.5 |
| 6 ingest, 24 cores | 18.8 | 17.7 | 0.0 | 16.7 | 46.8 |
| 12 query, 48 cores | 17.1 | 34.1 | 0.0 | 11.1 | 37.7 |
| 56 store, 113 cores | 1.9 | 13.5 | 0.6 | 6.1 | 77.9 |

The least time for the work of these 20.0 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 52 | 5461 | 11.4 | 15.7 | 0.000333 |
| compact | 157 | 243 | 5.54 | 1.4 | 0.00133 |
| ingest | 220 | 70 | 7.3 | 1.26 | 0.000667 |
| query | 5522 | 308 | 10.2 | 15.9 | 0.00197 |
| store | 526 | 345 | 3.08 | 0.324 | 0.762 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 60.3 | 11.4 | 100 | 8.22 | 74.5 | 13.6 | 157k | 33.6 | 588 | 36.7 | 10.2 |
| m60/load | 70.9 | 45 | 165 | 20.9 | 159 | 7.43 | 248k | 33.5 | 653 | 51 | 37 |
| m61/load | 78.7 | 4.69 | 84.1 | 3.27 | 61.1 | 15.5 | 64.4k | 50.3 | 593 | 19.6 | 10.3 |
| m56/load | 57 | 5.25 | 91.8 | 7.7 | 61.2 | 16.1 | 178k | 31.4 | 626 | 38.7 | 3.45 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| archiving | 102 | 0.42 | 1.24 | 1.43 | 0.158 | 20.5 | 22.6 |
| high_level | 19 | 0.984 | 1.65 | 1.65 | 0.0543 | 4.56 | 1.21 |
| level_merge | 10 | 0.104 | 0.218 | 0.218 | 0.00532 | 0.105 | 0.101 |
| log_merge | 128 | 0.596 | 2.11 | 2.79 | 0.684 | 31.5 | 66.7 |
| low_level | 11 | 1.17 | 2.62 | 2.62 | 0.349 | 77.7 | 2.57 |
| run_merge | 1 | 0.313 | 0.313 | 0.313 | 0.000448 | 0.246 | 0.246 |
| table_merge | 121 | 0.0881 | 4.59 | 5.13 | 0.939 | 103 | 98.1 |

The shares of the lowest level's 2 jobs.

|  | shares | first began, s | half ended | 90% | last | job ended | stolen from the median share, % | from the last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| median | 3 | 1.24 | 1.87 | 1.95 | 1.95 | 2.14 | 3.63 | 3.63 |
| p99 | 4 | 1.67 | 1.95 | 2.05 | 2.05 | 2.25 | 12.8 | 5.52 |

Paths, until a node's socket has taken their last byte.

| node | paths | median, s | p99 | of the slowest 1% | finished, s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| m64/third | 1.13k | 0.263 | 1 | 43 | 19.9 | 28.5 | 591 | 528 | 247 |
| m67/third | 953 | 0.286 | 0.863 | 28 | 20 | 41.9 | 622 | 432 | 145 |
| m66/third | 1.21k | 0.28 | 0.788 | 19 | 20 | 7.32 | 940 | 550 | 131 |
| m65/third | 1.46k | 0.222 | 0.759 | 15 | 20 | 6.38 | 607 | 659 | 228 |
| m63/third | 1.48k | 0.219 | 0.694 | 7 | 20 | 5.47 | 586 | 675 | 217 |
| m72/third | 750 | 0.223 | 0.694 | 3 | 20 | 34.7 | 642 | 335 | 27 |
| m73/third | 838 | 0.201 | 0.635 | 3 | 20 | 36.9 | 570 | 377 | 17.5 |
| m68/third | 887 | 0.184 | 0.566 | 2 | 20 | 5.96 | 552 | 402 | 23.7 |
| m69/third | 892 | 0.191 | 0.548 | 1 | 20 | 7.58 | 658 | 393 | 32.2 |
| m71/third | 902 | 0.185 | 0.593 | 1 | 20 | 7.69 | 546 | 408 | 20.1 |
| m62/third | 827 | 0.211 | 0.61 | 0 | 20 | 13.3 | 678 | 370 | 14.4 |
| m70/third | 860 | 0.192 | 0.575 | 0 | 20 | 3.18 | 578 | 394 | 21.7 |
