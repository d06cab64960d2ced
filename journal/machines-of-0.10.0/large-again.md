
## burst-mixed

a running cluster's query nodes are not restarted, so they may have been warm

The generators' figures.

| row | figures |
| --- | --- |
| query_ms | p50 1.77k, p99 2.56k, max 2.84k, count 200 |
| query_first_byte_ms | p50 1.6k, p99 2.32k, max 2.35k, count 200 |
| query_rounds | p50 12, p99 15, max 19, count 200 |
| query_reads | p50 346, p99 900, max 995, count 200 |
| query_mean | depth 361k, reply_bytes 8.8M, store_bytes 14.9M, store_reads 377, retries 0.15, dollars_per_thousand 0.151 |
| query_slowest_percent | ms 2.78k, first_byte_ms 2.3k, rounds 10.5, reply_bytes 14.6M, store_bytes 21.7M |
| appends | nodes_per_s 1.28M, retries 0, batches_held_back 871 |
| ack_ms | p50 368, p99 753, max 902, count 44.3k |
| merge_lag_s | p50 7.93, max 15.8, end 15.8 |
| pack_lag_s | p50 7.99, max 16.4, end 16.4 |
| tree | nodes 30.3G, live_bytes 2.95T, per_body_byte 1.43 |

When the query nodes had finished.

| half, s | 90% | last |
| --- | --- | --- |
| 1.96 | 2.43 | 2.93 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 12 bench, 36 cores | 24.1 | 28.8 | 0.0 | 10.4 | 36.7 |
| 6 compact, 24 cores | 14.4 | 19.8 | 0.0 | 13.5 | 52.3 |
| 6 ingest, 24 cores | 22.1 | 23.0 | 0.0 | 14.3 | 40.6 |
| 12 query, 49 cores | 24.0 | 26.4 | 0.0 | 11.4 | 38.2 |
| 150 store, 304 cores | 1.7 | 13.4 | 0.5 | 9.4 | 75.0 |

The least time for the work of these 2.4 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 76 | 691 | 1.28 | 0.241 | 0.000598 |
| compact | 43 | 76 | 0.83 | 0.0533 | 0 |
| ingest | 318 | 73 | 1.09 | 0.222 | 0 |
| query | 685 | 1444 | 1.22 | 0.503 | 0.000333 |
| store | 1028 | 417 | 0.366 | 0.0287 | 0.0816 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 48 | 8.04 | 97.8 | 9 | 65.6 | 12 | 182k | 23.4 | 576 | 49.2 | 9.08 |
| m150/load | 52.5 | 20.3 | 129 | 16.8 | 98 | 11.3 | 198k | 10.3 | 669 | 65.3 | 25.6 |
| m153/load | 46.6 | 8.4 | 108 | 12.2 | 81.5 | 11.6 | 157k | 52.3 | 665 | 26.5 | 10.8 |
| m154/load | 49.1 | 9.09 | 99.9 | 10.4 | 63.4 | 13 | 210k | 14.8 | 570 | 78.8 | 10.1 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| archiving | 25 | 0.35 | 1.01 | 1.01 | 0.115 | 16.8 | 17.5 |
| log_merge | 25 | 0.487 | 0.635 | 0.635 | 1.17 | 0.973 | 99.5 |
| low_level | 1 | 0.534 | 0.534 | 0.534 | 0.0572 | 7.46 | 2.62 |
| table_merge | 14 | 0.113 | 0.476 | 0.476 | 0.125 | 16 | 15.7 |

Paths, until a node's socket has taken their last byte.

| node | paths | median, s | p99 | of the slowest 1% | finished, s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| m160/again | 17 | 2.29 | 2.8 | 3 | 2.93 | 24.4 | 569 | 53.4 | 149 |
| m161/again | 17 | 1.73 | 1.91 | 0 | 1.99 | 9.65 | 526 | 58 | 21.9 |
| m157/again | 17 | 1.3 | 1.7 | 0 | 1.75 | 5.73 | 377 | 91.4 | 32.1 |
| m159/again | 17 | 2.07 | 2.3 | 0 | 2.41 | 26.3 | 575 | 60.3 | 89.9 |
| m158/again | 17 | 1.39 | 1.77 | 0 | 1.85 | 6.23 | 523 | 46.5 | 13.7 |
| m156/again | 16 | 0.918 | 1.62 | 0 | 1.65 | 12.4 | 550 | 21.2 | 13.3 |
| m166/again | 16 | 1.31 | 1.85 | 0 | 1.92 | 7.49 | 542 | 48.6 | 13 |
| m167/again | 16 | 1.59 | 1.83 | 0 | 1.96 | 19.9 | 523 | 45.2 | 14.7 |
| m164/again | 17 | 1.36 | 1.74 | 0 | 1.88 | 17 | 576 | 46.1 | 23.2 |
| m165/again | 16 | 1.8 | 1.95 | 0 | 2.05 | 8.3 | 606 | 49.1 | 33.5 |
| m163/again | 17 | 2.09 | 2.3 | 0 | 2.43 | 10.6 | 593 | 82.6 | 51.9 |
| m162/again | 17 | 0.264 | 2.23 | 0 | 2.41 | 68.6 | 571 | 17.8 | 44.5 |

## mixed

The generators' figures.

| row | figures |
| --- | --- |
| query_ms | p50 457, p99 2.35k, max 8.66k, count 9.58k |
| query_first_byte_ms | p50 227, p99 1.04k, max 2.16k, count 9.58k |
| query_rounds | p50 3, p99 13, max 29, count 9.58k |
| query_reads | p50 27, p99 312, max 798, count 9.58k |
| query_mean | depth 381k, reply_bytes 9.15M, store_bytes 1.61M, store_reads 50.4, retries 0.000939, dollars_per_thousand 0.0201 |
| query_slowest_percent | ms 3.32k, first_byte_ms 858, rounds 6.91, reply_bytes 10.5M, store_bytes 3.77M |
| query_p99_by_quarter_ms | first 2.91k, second 2.56k, third 1.68k, fourth 1.38k |
| query_hot_ms | p50 223, p99 1.69k, max 4.04k, count 3.82k |
| query_fresh_ms | p50 566, p99 2.4k, max 8.66k, count 2.84k |
| query_unseen_ms | p50 602, p99 2.66k, max 7.48k, count 2.92k |
| query_rare_ms | p50 398, p99 1.92k, max 4.29k, count 6.23k |
| query_common_ms | p50 533, p99 2.63k, max 8.66k, count 2.34k |
| query_all_ms | p50 662, p99 2.83k, max 5.18k, count 1.01k |
| queries | with_warmup 11.6k, per_s 375, reply_bytes_per_s 3.42G, waiting_for_checks_percent 0 |
| appends | nodes_per_s 1.5M, retries 0, batches_held_back 167 |
| ack_ms | p50 236, p99 444, max 671, count 405k |
| merge_lag_s | p50 12.6, max 17.5, end 13.4 |
| pack_lag_s | p50 18.1, max 25.1, end 16.9 |
| tree | nodes 30.4G, live_bytes 2.96T, per_body_byte 1.43 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 12 bench, 36 cores | 19.4 | 49.1 | 0.0 | 8.0 | 23.5 |
| 6 compact, 24 cores | 17.8 | 22.3 | 0.0 | 14.0 | 45.9 |
| 6 ingest, 24 cores | 26.6 | 26.3 | 0.0 | 6.7 | 40.4 |
| 12 query, 48 cores | 25.9 | 39.3 | 0.0 | 12.2 | 22.6 |
| 150 store, 305 cores | 1.4 | 11.8 | 0.6 | 7.8 | 78.4 |

The least time for the work of these 25.0 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 79 | 3440 | 17.1 | 12.4 | 0.001 |
| compact | 264 | 295 | 10 | 2.12 | 0.000844 |
| ingest | 352 | 93 | 13.2 | 2.53 | 0.00267 |
| query | 3976 | 1096 | 16.3 | 14.3 | 0.00267 |
| store | 893 | 583 | 3.31 | 0.257 | 0.818 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 44.5 | 4.13 | 86.7 | 6.98 | 52.5 | 14.9 | 248k | 10.9 | 574 | 58.7 | 2.43 |
| m150/load | 46 | 8.9 | 96.7 | 9.03 | 64.2 | 13.4 | 271k | 11.8 | 706 | 53.3 | 4.24 |
| m153/load | 43.7 | 3.08 | 86.7 | 7.16 | 53.8 | 14.2 | 208k | 27.9 | 570 | 43.2 | 2.1 |
| m155/load | 44 | 2.76 | 85 | 7.49 | 49.9 | 16.1 | 226k | 10.6 | 556 | 53 | 1.18 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| archiving | 264 | 0.366 | 1.42 | 2.39 | 0.171 | 28.4 | 31.3 |
| level_merge | 8 | 1.18 | 2.59 | 2.59 | 0.0362 | 1.55 | 0.232 |
| log_merge | 255 | 0.668 | 2.86 | 3.21 | 1.54 | 61 | 119 |
| low_level | 10 | 2.38 | 6.08 | 6.08 | 1.26 | 77.3 | 58.7 |
| table_merge | 357 | 0.117 | 4.19 | 5.75 | 0.649 | 101 | 107 |

Paths, until a node's socket has taken their last byte.

| node | paths | median, s | p99 | of the slowest 1% | finished, s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| m156/again | 394 | 0.629 | 4.2 | 42 | 25 | 32.8 | 578 | 183 | 92.9 |
| m162/again | 342 | 0.832 | 3.74 | 17 | 24.9 | 45.8 | 601 | 184 | 186 |
| m159/again | 889 | 0.366 | 2.56 | 11 | 25 | 7.67 | 561 | 344 | 109 |
| m157/again | 1.15k | 0.309 | 1.3 | 7 | 25 | 1.6 | 479 | 445 | 150 |
| m161/again | 884 | 0.392 | 1.69 | 5 | 25 | 6.36 | 528 | 346 | 130 |
| m166/again | 625 | 0.501 | 2.01 | 4 | 25 | 32.8 | 559 | 262 | 160 |
| m165/again | 840 | 0.417 | 1.5 | 3 | 24.9 | 6.95 | 634 | 346 | 102 |
| m158/again | 817 | 0.435 | 1.68 | 2 | 25 | 12.1 | 624 | 357 | 117 |
| m164/again | 925 | 0.396 | 1.39 | 2 | 25 | 9.13 | 537 | 432 | 269 |
| m163/again | 794 | 0.493 | 1.89 | 1 | 25 | 13.1 | 562 | 364 | 175 |
| m160/again | 874 | 0.421 | 1.7 | 0 | 25 | 6.37 | 592 | 347 | 131 |
| m167/again | 847 | 0.394 | 1.39 | 0 | 25 | 8.31 | 574 | 366 | 132 |
