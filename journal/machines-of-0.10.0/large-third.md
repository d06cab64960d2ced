
## burst-mixed

a running cluster's query nodes are not restarted, so they may have been warm

The generators' figures.

| row | figures |
| --- | --- |
| query_ms | p50 1.58k, p99 2.88k, max 3.1k, count 200 |
| query_first_byte_ms | p50 1.33k, p99 1.73k, max 1.92k, count 200 |
| query_rounds | p50 12, p99 17, max 20, count 200 |
| query_reads | p50 317, p99 1.07k, max 1.21k, count 200 |
| query_mean | depth 363k, reply_bytes 8.97M, store_bytes 14.8M, store_reads 357, retries 0, dollars_per_thousand 0.143 |
| query_slowest_percent | ms 3.07k, first_byte_ms 1.81k, rounds 13, reply_bytes 9.26M, store_bytes 14M |
| appends | nodes_per_s 898k, retries 0, batches_held_back 6.4k |
| ack_ms | p50 462, p99 1.02k, max 1.33k, count 37.2k |
| merge_lag_s | p50 8.63, max 15.8, end 15.8 |
| pack_lag_s | p50 8.66, max 16, end 16 |
| tree | nodes 30.4G, live_bytes 2.96T, per_body_byte 1.43 |

When the query nodes had finished.

| half, s | 90% | last |
| --- | --- | --- |
| 2.45 | 2.91 | 2.97 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 12 bench, 36 cores | 20.7 | 24.0 | 0.0 | 9.2 | 46.2 |
| 6 compact, 24 cores | 12.4 | 18.9 | 0.0 | 10.2 | 58.4 |
| 6 ingest, 24 cores | 27.1 | 27.2 | 0.0 | 14.2 | 31.5 |
| 12 query, 48 cores | 18.7 | 21.8 | 0.0 | 6.2 | 53.3 |
| 150 store, 305 cores | 1.2 | 10.2 | 0.4 | 4.7 | 83.5 |

The least time for the work of these 2.9 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 55 | 623 | 1.3 | 0.26 | 0.000333 |
| compact | 159 | 225 | 0.914 | 0.188 | 0 |
| ingest | 463 | 70 | 1.58 | 0.387 | 1.09e-05 |
| query | 634 | 1098 | 1.18 | 0.459 | 0.000915 |
| store | 947 | 527 | 0.332 | 0.0317 | 0.0672 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 53.4 | 15.2 | 107 | 8.49 | 83.6 | 11.3 | 199k | 18.9 | 553 | 76 | 9.58 |
| m150/load | 64.9 | 55.5 | 176 | 13.2 | 195 | 3.7 | 218k | 11 | 604 | 95.7 | 22.9 |
| m152/load | 60.2 | 20.3 | 108 | 8.81 | 86.8 | 5.7 | 214k | 21.7 | 515 | 87.4 | 24 |
| m154/load | 48.6 | 7.29 | 101 | 5.62 | 60.9 | 14.4 | 227k | 55.3 | 581 | 36.5 | 3.95 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| archiving | 49 | 0.412 | 0.855 | 0.855 | 0.323 | 42.7 | 46 |
| log_merge | 37 | 0.53 | 0.934 | 0.934 | 2.67 | 0.914 | 244 |
| table_merge | 49 | 0.119 | 0.917 | 0.917 | 0.75 | 112 | 106 |

Paths, until a node's socket has taken their last byte.

| node | paths | median, s | p99 | of the slowest 1% | finished, s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| m159/third | 17 | 1.61 | 2.86 | 1 | 2.91 | 13.5 | 602 | 47.8 | 28.4 |
| m158/third | 17 | 1.74 | 2.92 | 1 | 2.97 | 9.97 | 469 | 63.8 | 39.7 |
| m167/third | 16 | 1.54 | 2.7 | 1 | 2.77 | 10.9 | 565 | 53.3 | 38.7 |
| m161/third | 17 | 1.65 | 1.86 | 0 | 1.86 | 17.5 | 544 | 51.3 | 15.2 |
| m157/third | 17 | 1.17 | 2.65 | 0 | 2.69 | 8.29 | 480 | 50.6 | 15.8 |
| m160/third | 17 | 1.27 | 2.19 | 0 | 2.25 | 10.5 | 553 | 47.2 | 8.91 |
| m166/third | 16 | 1.34 | 1.55 | 0 | 1.69 | 18.6 | 538 | 50.7 | 15.2 |
| m156/third | 16 | 1.26 | 1.51 | 0 | 1.55 | 9.71 | 489 | 46 | 12.5 |
| m164/third | 17 | 1.47 | 2.03 | 0 | 2.11 | 14.7 | 605 | 50.4 | 21.2 |
| m165/third | 16 | 1.55 | 2.42 | 0 | 2.52 | 10.7 | 634 | 51 | 28.3 |
| m163/third | 17 | 1.67 | 2.34 | 0 | 2.45 | 13.3 | 554 | 57.7 | 23.9 |
| m162/third | 17 | 1.77 | 2.36 | 0 | 2.51 | 21.3 | 562 | 52.1 | 27.6 |

## mixed

The generators' figures.

| row | figures |
| --- | --- |
| query_ms | p50 456, p99 1.68k, max 4.18k, count 10.2k |
| query_first_byte_ms | p50 215, p99 867, max 1.91k, count 10.2k |
| query_rounds | p50 3, p99 14, max 33, count 10.2k |
| query_reads | p50 25, p99 293, max 723, count 10.2k |
| query_mean | depth 381k, reply_bytes 9.11M, store_bytes 1.54M, store_reads 47.9, retries 0, dollars_per_thousand 0.0192 |
| query_slowest_percent | ms 2.13k, first_byte_ms 852, rounds 8.28, reply_bytes 12.1M, store_bytes 5.09M |
| query_p99_by_quarter_ms | first 2.05k, second 1.49k, third 1.33k, fourth 1.2k |
| query_hot_ms | p50 233, p99 1.18k, max 3.22k, count 4.09k |
| query_fresh_ms | p50 563, p99 1.88k, max 4.18k, count 3.08k |
| query_unseen_ms | p50 587, p99 1.92k, max 3.74k, count 3.04k |
| query_rare_ms | p50 397, p99 1.37k, max 3.74k, count 6.62k |
| query_common_ms | p50 534, p99 1.8k, max 4.18k, count 2.59k |
| query_all_ms | p50 706, p99 2.33k, max 3.52k, count 993 |
| queries | with_warmup 12.8k, per_s 400, reply_bytes_per_s 3.64G, waiting_for_checks_percent 0 |
| appends | nodes_per_s 1.51M, retries 0, batches_held_back 12.1k |
| ack_ms | p50 257, p99 894, max 2.12k, count 406k |
| merge_lag_s | p50 13.7, max 20.4, end 13.8 |
| pack_lag_s | p50 18, max 28.7, end 18 |
| tree | nodes 30.4G, live_bytes 2.97T, per_body_byte 1.43 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 12 bench, 36 cores | 18.5 | 49.1 | 0.0 | 9.1 | 23.2 |
| 6 compact, 24 cores | 15.6 | 19.8 | 0.0 | 10.4 | 54.2 |
| 6 ingest, 24 cores | 26.9 | 26.1 | 0.0 | 10.5 | 36.4 |
| 12 query, 48 cores | 26.9 | 39.9 | 0.0 | 6.4 | 26.8 |
| 150 store, 305 cores | 1.3 | 11.2 | 0.5 | 6.8 | 80.1 |

The least time for the work of these 25.0 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 80 | 3654 | 16.9 | 13.1 | 0.001 |
| compact | 241 | 266 | 8.84 | 1.91 | 0 |
| ingest | 335 | 94 | 13.3 | 2.41 | 0 |
| query | 4167 | 1118 | 16.7 | 15 | 0.001 |
| store | 896 | 545 | 3.14 | 0.257 | 0.774 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 45.1 | 5 | 90.4 | 8.5 | 54.6 | 15.1 | 251k | 16.3 | 568 | 55.8 | 3.84 |
| m150/load | 46.3 | 10.3 | 99.2 | 7.3 | 65.8 | 14.5 | 273k | 11.2 | 598 | 55.6 | 3.8 |
| m153/load | 45.7 | 4.12 | 99.2 | 18.5 | 58.5 | 13.6 | 211k | 35.1 | 560 | 40.7 | 7.22 |
| m151/load | 45.1 | 5.42 | 89.7 | 7.01 | 55.4 | 14.7 | 247k | 20.7 | 577 | 65 | 6.56 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| archiving | 287 | 0.318 | 1.2 | 1.67 | 0.142 | 23.4 | 25.8 |
| level_merge | 7 | 0.903 | 1.18 | 1.18 | 0.0189 | 0.748 | 0.0727 |
| log_merge | 206 | 0.672 | 2.29 | 2.4 | 1.44 | 73 | 110 |
| low_level | 9 | 1.9 | 4.2 | 4.2 | 1.1 | 76.6 | 52.8 |
| table_merge | 382 | 0.11 | 4.19 | 9.25 | 0.514 | 78.7 | 84.5 |

Paths, until a node's socket has taken their last byte.

| node | paths | median, s | p99 | of the slowest 1% | finished, s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| m162/third | 637 | 0.524 | 2.13 | 26 | 25 | 22.2 | 615 | 293 | 174 |
| m164/third | 815 | 0.432 | 1.8 | 15 | 25 | 8.41 | 557 | 383 | 134 |
| m159/third | 868 | 0.391 | 1.8 | 12 | 25 | 4.4 | 574 | 330 | 164 |
| m156/third | 685 | 0.507 | 1.64 | 8 | 25 | 11.8 | 558 | 296 | 107 |
| m160/third | 945 | 0.378 | 1.46 | 7 | 25 | 2.25 | 538 | 362 | 155 |
| m161/third | 833 | 0.428 | 1.49 | 7 | 25 | 5.7 | 535 | 334 | 132 |
| m163/third | 843 | 0.438 | 1.45 | 5 | 25 | 12 | 609 | 356 | 176 |
| m166/third | 781 | 0.452 | 1.35 | 5 | 25 | 14.9 | 590 | 321 | 96.7 |
| m167/third | 875 | 0.389 | 1.42 | 5 | 24.9 | 4.63 | 562 | 381 | 126 |
| m158/third | 847 | 0.418 | 1.46 | 4 | 25 | 6.8 | 571 | 366 | 135 |
| m157/third | 1k | 0.349 | 1.27 | 3 | 25 | 2.25 | 498 | 402 | 129 |
| m165/third | 861 | 0.404 | 1.26 | 3 | 25 | 6.45 | 631 | 341 | 71.8 |
