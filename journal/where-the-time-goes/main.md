
## burst-mixed

a running cluster's query nodes are not restarted, so they may have been warm

The generators' figures.

| row | figures |
| --- | --- |
| query_ms | p50 1.09k, p99 2.87k, max 3.01k, count 200 |
| query_first_byte_ms | p50 912, p99 2.16k, max 2.33k, count 200 |
| query_rounds | p50 12, p99 15, max 16, count 200 |
| query_reads | p50 116, p99 329, max 339, count 200 |
| query_mean | depth 359k, reply_bytes 8.81M, store_bytes 6.75M, store_reads 127, retries 0, dollars_per_thousand 0.0508 |
| query_slowest_percent | ms 3.01k, first_byte_ms 2.32k, rounds 14.5, reply_bytes 16.1M, store_bytes 13.3M |
| appends | nodes_per_s 1.22M, retries 0, batches_held_back 33.8k |
| ack_ms | p50 4.85k, p99 9.48k, max 10.7k, count 46.5k |
| merge_lag_s | p50 7.49, max 12.6, end 11.1 |
| pack_lag_s | p50 7.49, max 20.1, end 19.6 |
| tree | nodes 15.1G, live_bytes 1.37T, per_body_byte 1.33 |

When the query nodes had finished.

| half, s | 90% | last |
| --- | --- | --- |
| 1.23 | 2.18 | 3.01 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 12 bench, 42 cores | 17.0 | 18.8 | 0.0 | 4.0 | 60.3 |
| 6 compact, 18 cores | 23.1 | 23.2 | 0.0 | 10.2 | 43.5 |
| 6 ingest, 24 cores | 16.6 | 13.9 | 0.0 | 22.7 | 46.8 |
| 12 query, 49 cores | 11.3 | 20.0 | 0.1 | 10.0 | 58.6 |
| 56 store, 114 cores | 1.7 | 15.1 | 1.0 | 8.9 | 73.2 |

The least time for the work of these 2.2 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 71 | 756 | 0.779 | 0.237 | 0 |
| compact | 418 | 455 | 1.01 | 0.285 | 0 |
| ingest | 232 | 69 | 0.665 | 0.145 | 5.99e-05 |
| query | 766 | 646 | 0.682 | 0.24 | 0.0214 |
| store | 853 | 660 | 0.367 | 0.0573 | 0.116 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 53.7 | 9.87 | 111 | 12.3 | 85.1 | 11.6 | 197k | 30.2 | 544 | 36.8 | 9.93 |
| m56/load | 66.4 | 45.5 | 169 | 19.5 | 193 | 2.96 | 168k | 67.8 | 558 | 26 | 30.6 |
| m58/load | 61.9 | 13.8 | 153 | 22.7 | 139 | 7.23 | 164k | 68 | 556 | 27.4 | 11.8 |
| m57/load | 51.9 | 3.2 | 97.3 | 12.4 | 54.2 | 17.7 | 270k | 4.63 | 566 | 62.1 | 12.5 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| archiving | 1 | 1.17 | 1.17 | 1.17 | 0.0433 | 5.09 | 6.64 |
| log_merge | 13 | 0.839 | 1.54 | 1.54 | 0.747 | 38 | 63.6 |
| table_merge | 2 | 0.0501 | 1.51 | 1.51 | 3.05 | 376 | 360 |

Paths, until a node's socket has taken their last byte.

| node | paths | median, s | p99 | of the slowest 1% | finished, s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| m72/main | 12 | 2.36 | 2.91 | 3 | 3.01 | 71.1 | 590 | 35.7 | 38.9 |
| m63/main | 24 | 1.04 | 1.25 | 0 | 1.3 | 5.38 | 558 | 72.1 | 9.98 |
| m70/main | 12 | 0.781 | 1.05 | 0 | 1.13 | 25.4 | 564 | 34 | 9.64 |
| m73/main | 12 | 0.674 | 0.826 | 0 | 0.833 | 15.7 | 488 | 30.9 | 5.99 |
| m67/main | 20 | 0.909 | 1.12 | 0 | 1.19 | 13.5 | 550 | 56.9 | 16.6 |
| m62/main | 12 | 1.04 | 1.43 | 0 | 1.49 | 8.64 | 626 | 36.2 | 1.66 |
| m71/main | 12 | 0.872 | 1.17 | 0 | 1.23 | 9 | 527 | 37.6 | 2.33 |
| m64/main | 24 | 1.29 | 1.47 | 0 | 1.55 | 15.7 | 550 | 81.5 | 67.5 |
| m66/main | 24 | 1.78 | 2.06 | 0 | 2.18 | 30 | 806 | 70.3 | 191 |
| m69/main | 12 | 0.806 | 1.04 | 0 | 1.1 | 4.32 | 460 | 33.8 | 4.21 |
| m65/main | 24 | 1.09 | 1.42 | 0 | 1.5 | 23.1 | 606 | 67.3 | 18 |
| m68/main | 12 | 0.823 | 1.1 | 0 | 1.19 | 8.85 | 522 | 41.7 | 5.32 |

## mixed

the writers ended up to 1.25 s behind schedule; ack_ms leaves out 8238 batches never sent

The generators' figures.

| row | figures |
| --- | --- |
| query_ms | p50 323, p99 981, max 2.35k, count 34k |
| query_first_byte_ms | p50 111, p99 388, max 1.36k, count 34k |
| query_rounds | p50 2, p99 7, max 18, count 34k |
| query_reads | p50 12, p99 99, max 384, count 34k |
| query_mean | depth 376k, reply_bytes 8.93M, store_bytes 375k, store_reads 19.9, retries 5.89e-05, dollars_per_thousand 0.00798 |
| query_slowest_percent | ms 1.18k, first_byte_ms 259, rounds 3.24, reply_bytes 15.2M, store_bytes 1.12M |
| query_p99_by_quarter_ms | first 944, second 920, third 1.06k, fourth 968 |
| query_hot_ms | p50 204, p99 736, max 1.98k, count 13.7k |
| query_fresh_ms | p50 374, p99 1.08k, max 2.35k, count 10.1k |
| query_unseen_ms | p50 414, p99 1.03k, max 2.21k, count 10.1k |
| query_rare_ms | p50 276, p99 706, max 2.15k, count 22.2k |
| query_common_ms | p50 418, p99 1.02k, max 2.35k, count 8.42k |
| query_all_ms | p50 545, p99 1.43k, max 2.21k, count 3.35k |
| queries | with_warmup 41.5k, per_s 563, reply_bytes_per_s 5.03G, waiting_for_checks_percent 0 |
| appends | nodes_per_s 1.53M, retries 675, batches_held_back 277k |
| ack_ms | p50 328, p99 3.17k, max 6.79k, count 983k |
| merge_lag_s | p50 13.2, max 23.1, end 10.9 |
| pack_lag_s | p50 21, max 29.6, end 18.7 |
| tree | nodes 15.2G, live_bytes 1.38T, per_body_byte 1.33 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 12 bench, 41 cores | 12.3 | 43.7 | 0.0 | 9.9 | 34.1 |
| 6 compact, 18 cores | 32.2 | 31.1 | 0.0 | 11.0 | 25.7 |
| 6 ingest, 24 cores | 23.8 | 22.4 | 0.0 | 13.6 | 40.2 |
| 12 query, 48 cores | 16.1 | 35.3 | 0.0 | 9.4 | 39.3 |
| 56 store, 113 cores | 2.2 | 18.1 | 1.0 | 8.1 | 70.6 |

The least time for the work of these 60.0 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 83 | 5035 | 33.6 | 43.4 | 0.013 |
| compact | 484 | 736 | 38 | 12.7 | 0.000667 |
| ingest | 314 | 95 | 27.8 | 5.41 | 0.006 |
| query | 5086 | 254 | 30.8 | 43.8 | 0.0433 |
| store | 968 | 755 | 12.2 | 1.79 | 3.05 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 54.5 | 7.5 | 93.1 | 7.13 | 67.1 | 11.5 | 254k | 24.2 | 556 | 52.3 | 8.55 |
| m61/load | 48.3 | 11.6 | 109 | 10.8 | 78.8 | 9.81 | 397k | 19.3 | 581 | 76.5 | 24.1 |
| m59/load | 47.7 | 13.9 | 104 | 9.65 | 80.5 | 8.98 | 547k | 3.64 | 482 | 112 | 12.7 |
| m56/load | 106 | 2.13 | 74.1 | 0.921 | 43 | 21.2 | 38.7k | 34.3 | 598 | 9.41 | 0.486 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| archiving | 366 | 0.552 | 1.45 | 2.54 | 0.242 | 29.9 | 32.9 |
| high_level | 7 | 2.02 | 3.08 | 3.08 | 0.197 | 15.9 | 7.86 |
| level_merge | 9 | 0.278 | 18.6 | 18.6 | 0.166 | 5.39 | 5.37 |
| log_merge | 286 | 1.02 | 3.88 | 4.04 | 1.13 | 75.7 | 102 |
| low_level | 12 | 4.02 | 5.38 | 5.38 | 0.974 | 252 | 14.6 |
| table_merge | 451 | 0.127 | 32.2 | 35.1 | 3 | 344 | 342 |

The shares of the lowest level's 12 jobs.

|  | shares | first began, s | half ended | 90% | last | job ended | stolen from the median share, % | from the last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| median | 37 | 0.292 | 2.4 | 3.51 | 3.79 | 4.02 | 11.8 | 12.6 |
| p99 | 43 | 2.29 | 3.41 | 4.75 | 5.15 | 5.38 | 24 | 33.3 |

Paths, until a node's socket has taken their last byte.

| node | paths | median, s | p99 | of the slowest 1% | finished, s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| m63/main | 3.5k | 0.259 | 0.987 | 88 | 60 | 12.8 | 594 | 543 | 233 |
| m66/main | 3.22k | 0.302 | 0.966 | 87 | 60 | 7.22 | 854 | 485 | 191 |
| m64/main | 3.78k | 0.242 | 0.87 | 54 | 60 | 7.34 | 558 | 574 | 259 |
| m65/main | 3.75k | 0.25 | 0.793 | 33 | 60 | 11.9 | 640 | 576 | 220 |
| m67/main | 3.56k | 0.213 | 0.735 | 20 | 60 | 13.6 | 565 | 535 | 107 |
| m62/main | 2.07k | 0.225 | 0.779 | 18 | 60 | 25.5 | 670 | 307 | 23.8 |
| m71/main | 2.2k | 0.217 | 0.717 | 13 | 60 | 37.9 | 563 | 328 | 25.4 |
| m73/main | 2.43k | 0.197 | 0.677 | 9 | 60 | 10.6 | 583 | 364 | 34.1 |
| m70/main | 2.37k | 0.2 | 0.661 | 7 | 60 | 8.14 | 606 | 349 | 27.2 |
| m69/main | 2.22k | 0.212 | 0.672 | 5 | 60 | 26.3 | 613 | 332 | 24.1 |
| m72/main | 2.28k | 0.203 | 0.652 | 4 | 60 | 12.9 | 628 | 338 | 30.4 |
| m68/main | 2.38k | 0.2 | 0.624 | 2 | 60 | 7.97 | 548 | 354 | 31.9 |
