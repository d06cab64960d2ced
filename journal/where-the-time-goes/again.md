
## burst-mixed

a running cluster's query nodes are not restarted, so they may have been warm

The generators' figures.

| row | figures |
| --- | --- |
| query_ms | p50 1.09k, p99 1.6k, max 1.66k, count 200 |
| query_first_byte_ms | p50 919, p99 1.28k, max 1.29k, count 200 |
| query_rounds | p50 11, p99 15, max 15, count 200 |
| query_reads | p50 115, p99 377, max 430, count 200 |
| query_mean | depth 358k, reply_bytes 8.65M, store_bytes 6.43M, store_reads 124, retries 0, dollars_per_thousand 0.0498 |
| query_slowest_percent | ms 1.65k, first_byte_ms 1.14k, rounds 12, reply_bytes 11.8M, store_bytes 7.89M |
| appends | nodes_per_s 1.32M, retries 0, batches_held_back 2.41k |
| ack_ms | p50 370, p99 862, max 1.21k, count 30.4k |
| merge_lag_s | p50 7.57, max 14.9, end 14.9 |
| pack_lag_s | p50 7.57, max 15, end 15 |
| tree | nodes 15.2G, live_bytes 1.38T, per_body_byte 1.33 |

When the query nodes had finished.

| half, s | 90% | last |
| --- | --- | --- |
| 1.21 | 1.42 | 1.65 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 12 bench, 42 cores | 20.1 | 27.6 | 0.0 | 3.4 | 48.9 |
| 6 compact, 18 cores | 15.9 | 17.5 | 0.0 | 8.5 | 58.1 |
| 6 ingest, 24 cores | 18.2 | 19.8 | 0.0 | 6.9 | 55.1 |
| 12 query, 48 cores | 16.8 | 23.8 | 0.0 | 15.1 | 44.4 |
| 56 store, 114 cores | 1.5 | 14.2 | 0.9 | 7.4 | 76.0 |

The least time for the work of these 1.4 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 76 | 1058 | 0.679 | 0.216 | 0 |
| compact | 272 | 271 | 0.476 | 0.111 | 0 |
| ingest | 361 | 63 | 0.541 | 0.147 | 0.000314 |
| query | 1096 | 952 | 0.577 | 0.224 | 0.00158 |
| store | 670 | 655 | 0.224 | 0.0294 | 0.0627 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 50.4 | 9.7 | 94.8 | 7.48 | 80.7 | 9.55 | 171k | 12.9 | 587 | 59.2 | 13.1 |
| m59/load | 53.7 | 38.1 | 157 | 11.4 | 171 | 9.02 | 369k | 10.5 | 563 | 136 | 53.7 |
| m57/load | 46.3 | 7.59 | 101 | 9.15 | 79.1 | 7.37 | 179k | 6.26 | 578 | 79.9 | 7.62 |
| m61/load | 44.5 | 7.16 | 97.8 | 12.9 | 65.9 | 7.47 | 243k | 32.5 | 610 | 43.2 | 2.09 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| archiving | 8 | 0.428 | 0.682 | 0.682 | 0.277 | 35.7 | 37.6 |
| table_merge | 3 | 0.115 | 0.207 | 0.207 | 1.81 | 222 | 218 |

Paths, until a node's socket has taken their last byte.

| node | paths | median, s | p99 | of the slowest 1% | finished, s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| m63/again | 24 | 1.32 | 1.61 | 3 | 1.65 | 29.5 | 570 | 126 | 56.7 |
| m72/again | 12 | 0.777 | 0.933 | 0 | 0.935 | 4.53 | 542 | 59.9 | 4.24 |
| m66/again | 24 | 1.19 | 1.38 | 0 | 1.4 | 16.9 | 794 | 119 | 22.1 |
| m70/again | 12 | 0.827 | 0.966 | 0 | 0.977 | 22.2 | 606 | 60.9 | 9.7 |
| m73/again | 12 | 0.866 | 0.987 | 0 | 1.03 | 1.01 | 594 | 85.6 | 15.2 |
| m67/again | 20 | 1.08 | 1.34 | 0 | 1.36 | 31.9 | 599 | 109 | 47.6 |
| m62/again | 12 | 0.933 | 1.23 | 0 | 1.24 | 16.6 | 576 | 76.2 | 9.7 |
| m71/again | 12 | 0.878 | 1.06 | 0 | 1.11 | 45.3 | 531 | 57.8 | 17 |
| m64/again | 24 | 1.19 | 1.39 | 0 | 1.42 | 44.4 | 516 | 112 | 69.5 |
| m65/again | 24 | 0.877 | 1.06 | 0 | 1.14 | 12.1 | 483 | 113 | 18.8 |
| m68/again | 12 | 0.938 | 1.21 | 0 | 1.26 | 33.8 | 536 | 69.8 | 18.2 |
| m69/again | 12 | 1.03 | 1.13 | 0 | 1.21 | 46.7 | 536 | 56.7 | 20 |

## mixed

the writers ended up to 5.5 s behind schedule; ack_ms leaves out 40416 batches never sent

The generators' figures.

| row | figures |
| --- | --- |
| query_ms | p50 328, p99 1.02k, max 2.1k, count 14k |
| query_first_byte_ms | p50 117, p99 443, max 1.58k, count 14k |
| query_rounds | p50 1, p99 7, max 20, count 14k |
| query_reads | p50 13, p99 116, max 274, count 14k |
| query_mean | depth 376k, reply_bytes 8.96M, store_bytes 439k, store_reads 22.2, retries 0.000428, dollars_per_thousand 0.00889 |
| query_slowest_percent | ms 1.22k, first_byte_ms 394, rounds 4.01, reply_bytes 14M, store_bytes 1.77M |
| query_p99_by_quarter_ms | first 1.02k, second 1.07k, third 1k, fourth 952 |
| query_hot_ms | p50 202, p99 795, max 1.43k, count 5.65k |
| query_fresh_ms | p50 375, p99 1.12k, max 1.78k, count 4.13k |
| query_unseen_ms | p50 420, p99 1.11k, max 2.1k, count 4.23k |
| query_rare_ms | p50 281, p99 792, max 1.78k, count 9.12k |
| query_common_ms | p50 414, p99 1.11k, max 1.91k, count 3.45k |
| query_all_ms | p50 552, p99 1.38k, max 2.1k, count 1.44k |
| queries | with_warmup 18.8k, per_s 552, reply_bytes_per_s 4.95G, waiting_for_checks_percent 0 |
| appends | nodes_per_s 1.33M, retries 791, batches_held_back 158k |
| ack_ms | p50 777, p99 4.08k, max 6.72k, count 360k |
| merge_lag_s | p50 11.9, max 16, end 12 |
| pack_lag_s | p50 19.6, max 32, end 18.7 |
| tree | nodes 15.3G, live_bytes 1.39T, per_body_byte 1.33 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 12 bench, 41 cores | 13.3 | 43.8 | 0.0 | 9.6 | 33.2 |
| 6 compact, 18 cores | 22.1 | 23.1 | 0.0 | 8.4 | 46.4 |
| 6 ingest, 24 cores | 25.2 | 23.5 | 0.0 | 10.4 | 40.9 |
| 12 query, 48 cores | 16.6 | 32.5 | 0.0 | 18.6 | 32.2 |
| 56 store, 113 cores | 2.1 | 16.9 | 0.9 | 8.8 | 71.3 |

The least time for the work of these 25.0 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 72 | 4950 | 14.3 | 17.8 | 0.001 |
| compact | 345 | 486 | 11.3 | 3.49 | 0.000682 |
| ingest | 309 | 92 | 12.2 | 2.22 | 0.00112 |
| query | 4995 | 282 | 12.3 | 17.9 | 0.00267 |
| store | 756 | 617 | 4.75 | 0.582 | 1.3 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 52.7 | 6.43 | 90.9 | 6.5 | 64.1 | 12.9 | 217k | 16.6 | 585 | 51.5 | 6.93 |
| m59/load | 50.6 | 16.6 | 110 | 8.82 | 89.7 | 11.3 | 428k | 6.73 | 598 | 93 | 18.2 |
| m57/load | 50 | 7.43 | 91.5 | 7.67 | 70 | 11.5 | 233k | 31.7 | 562 | 55 | 12.6 |
| m58/load | 78.4 | 2.45 | 82.1 | 2.78 | 47 | 19.8 | 54.2k | 38.5 | 652 | 14 | 1.03 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| archiving | 135 | 0.562 | 1.52 | 1.74 | 0.219 | 26.9 | 29.5 |
| high_level | 4 | 1.22 | 1.61 | 1.61 | 0.0555 | 3.69 | 1.99 |
| level_merge | 3 | 0.198 | 0.559 | 0.559 | 0.0092 | 0.272 | 0.246 |
| log_merge | 141 | 0.826 | 2.88 | 3 | 1.17 | 54.8 | 105 |
| low_level | 4 | 3.93 | 4.89 | 4.89 | 0.592 | 138 | 7.78 |
| run_merge | 2 | 0.32 | 0.865 | 0.865 | 0.00408 | 1.47 | 1.5 |
| table_merge | 158 | 0.106 | 14.6 | 15.6 | 2.2 | 255 | 250 |

The shares of the lowest level's 3 jobs.

|  | shares | first began, s | half ended | 90% | last | job ended | stolen from the median share, % | from the last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| median | 9 | 0.371 | 2.41 | 3.79 | 4.01 | 4.28 | 15.5 | 14.1 |
| p99 | 39 | 1.22 | 2.69 | 4.42 | 4.42 | 4.89 | 22.2 | 22.2 |

Paths, until a node's socket has taken their last byte.

| node | paths | median, s | p99 | of the slowest 1% | finished, s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| m69/again | 535 | 0.341 | 1.26 | 33 | 24.9 | 66.9 | 657 | 188 | 33.3 |
| m72/again | 619 | 0.264 | 1.23 | 30 | 25 | 56.6 | 708 | 218 | 35.1 |
| m66/again | 1.37k | 0.301 | 1 | 29 | 25 | 10.4 | 873 | 499 | 155 |
| m65/again | 1.59k | 0.247 | 0.801 | 10 | 25 | 11.8 | 646 | 581 | 241 |
| m67/again | 1.44k | 0.23 | 0.759 | 10 | 25 | 31.3 | 582 | 519 | 77.1 |
| m64/again | 1.78k | 0.224 | 0.697 | 7 | 25 | 8.86 | 572 | 639 | 163 |
| m63/again | 1.7k | 0.229 | 0.747 | 5 | 25 | 5.37 | 575 | 621 | 185 |
| m62/again | 898 | 0.225 | 0.751 | 4 | 25 | 27.6 | 692 | 320 | 26.8 |
| m68/again | 1.02k | 0.191 | 0.652 | 4 | 25 | 3.16 | 608 | 369 | 28.7 |
| m73/again | 891 | 0.248 | 0.766 | 4 | 25 | 48.3 | 595 | 323 | 27.9 |
| m70/again | 1.01k | 0.203 | 0.655 | 3 | 25 | 7.96 | 622 | 374 | 44.3 |
| m71/again | 977 | 0.209 | 0.613 | 0 | 25 | 32 | 563 | 343 | 19 |
