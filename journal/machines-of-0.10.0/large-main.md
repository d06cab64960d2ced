
## burst-mixed

a running cluster's query nodes are not restarted, so they may have been warm

The generators' figures.

| row | figures |
| --- | --- |
| query_ms | p50 2.04k, p99 2.95k, max 2.96k, count 200 |
| query_first_byte_ms | p50 1.79k, p99 2.66k, max 2.78k, count 200 |
| query_rounds | p50 12, p99 18, max 19, count 200 |
| query_reads | p50 328, p99 1.27k, max 1.44k, count 200 |
| query_mean | depth 361k, reply_bytes 8.61M, store_bytes 15.2M, store_reads 381, retries 0.025, dollars_per_thousand 0.153 |
| query_slowest_percent | ms 2.96k, first_byte_ms 2.72k, rounds 16.5, reply_bytes 9.13M, store_bytes 14.1M |
| appends | nodes_per_s 1.44M, retries 0, batches_held_back 76 |
| ack_ms | p50 217, p99 361, max 554, count 49k |
| merge_lag_s | p50 8.32, max 10.7, end 10.7 |
| pack_lag_s | p50 8.86, max 19.5, end 19.5 |
| tree | nodes 30.2G, live_bytes 2.94T, per_body_byte 1.43 |

When the query nodes had finished.

| half, s | 90% | last |
| --- | --- | --- |
| 2.24 | 2.63 | 2.98 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 12 bench, 36 cores | 20.5 | 28.2 | 0.0 | 9.2 | 42.0 |
| 6 compact, 24 cores | 20.6 | 26.8 | 0.0 | 6.5 | 46.1 |
| 6 ingest, 24 cores | 18.1 | 20.4 | 0.0 | 2.8 | 58.7 |
| 12 query, 48 cores | 21.5 | 36.2 | 0.1 | 9.1 | 33.2 |
| 150 store, 304 cores | 1.4 | 12.0 | 0.5 | 7.2 | 78.9 |

The least time for the work of these 2.6 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 77 | 394 | 1.28 | 0.149 | 0.000578 |
| compact | 211 | 228 | 1.25 | 0.172 | 0.00125 |
| ingest | 231 | 75 | 1.01 | 0.174 | 0 |
| query | 630 | 1302 | 1.52 | 0.492 | 0.019 |
| store | 1140 | 462 | 0.353 | 0.0345 | 0.0851 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 43.4 | 3.9 | 87.7 | 7.19 | 53.5 | 14.4 | 204k | 6.06 | 551 | 36.5 | 2.11 |
| m150/load | 43.9 | 13.2 | 99.4 | 12.8 | 72.9 | 13.3 | 240k | 12.3 | 591 | 46.3 | 11 |
| m151/load | 43.6 | 2.23 | 92.3 | 11.9 | 58.2 | 11 | 199k | 1.9 | 547 | 36.4 | 0.438 |
| m154/load | 43.6 | 2.26 | 88.3 | 6.56 | 49.8 | 16.9 | 243k | 0.776 | 565 | 41.1 | 0 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| table_merge | 1 | 0.0964 | 0.0964 | 0.0964 | 0.633 | 80.2 | 71.2 |

Paths, until a node's socket has taken their last byte.

| node | paths | median, s | p99 | of the slowest 1% | finished, s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| m161/main | 17 | 2.83 | 2.93 | 3 | 2.98 | 30.1 | 547 | 40.4 | 111 |
| m157/main | 17 | 1.99 | 2.18 | 0 | 2.23 | 8.99 | 470 | 55.4 | 32.6 |
| m159/main | 17 | 1.73 | 2.15 | 0 | 2.21 | 7.61 | 570 | 52.7 | 24.2 |
| m158/main | 17 | 1.75 | 2.02 | 0 | 2.09 | 8.4 | 524 | 51.5 | 14.1 |
| m160/main | 17 | 2.15 | 2.53 | 0 | 2.61 | 12.4 | 554 | 46.4 | 12.1 |
| m156/main | 16 | 1.76 | 2.13 | 0 | 2.2 | 25.3 | 562 | 44.5 | 13.4 |
| m166/main | 16 | 2.03 | 2.16 | 0 | 2.24 | 12.9 | 590 | 48.2 | 11.4 |
| m167/main | 16 | 2.17 | 2.29 | 0 | 2.36 | 9 | 542 | 47.6 | 15.5 |
| m164/main | 17 | 2.27 | 2.38 | 0 | 2.45 | 9.84 | 573 | 56.3 | 39.6 |
| m165/main | 16 | 1.77 | 2.03 | 0 | 2.13 | 12.6 | 584 | 40.6 | 12.4 |
| m163/main | 17 | 1.98 | 2.14 | 0 | 2.26 | 7.62 | 426 | 48.3 | 18.5 |
| m162/main | 17 | 2.17 | 2.49 | 0 | 2.63 | 13 | 568 | 59.9 | 29.2 |

## mixed

The generators' figures.

| row | figures |
| --- | --- |
| query_ms | p50 438, p99 1.23k, max 2.62k, count 26.1k |
| query_first_byte_ms | p50 200, p99 689, max 1.6k, count 26.1k |
| query_rounds | p50 3, p99 13, max 33, count 26.1k |
| query_reads | p50 27, p99 259, max 720, count 26.1k |
| query_mean | depth 382k, reply_bytes 9.16M, store_bytes 1.26M, store_reads 42.1, retries 0, dollars_per_thousand 0.0168 |
| query_slowest_percent | ms 1.44k, first_byte_ms 567, rounds 8.25, reply_bytes 13.9M, store_bytes 4.68M |
| query_p99_by_quarter_ms | first 1.39k, second 1.18k, third 1.17k, fourth 1.12k |
| query_hot_ms | p50 231, p99 851, max 2.2k, count 10.4k |
| query_fresh_ms | p50 538, p99 1.32k, max 2.62k, count 7.9k |
| query_unseen_ms | p50 566, p99 1.33k, max 2.25k, count 7.78k |
| query_rare_ms | p50 378, p99 1k, max 2.06k, count 16.9k |
| query_common_ms | p50 520, p99 1.29k, max 1.84k, count 6.54k |
| query_all_ms | p50 694, p99 1.61k, max 2.62k, count 2.64k |
| queries | with_warmup 29.8k, per_s 432, reply_bytes_per_s 3.95G, waiting_for_checks_percent 0 |
| appends | nodes_per_s 1.5M, retries 0, batches_held_back 2.62k |
| ack_ms | p50 259, p99 544, max 1.17k, count 963k |
| merge_lag_s | p50 13.1, max 22.9, end 11.6 |
| pack_lag_s | p50 20.9, max 31.6, end 19.5 |
| tree | nodes 30.3G, live_bytes 2.95T, per_body_byte 1.43 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 12 bench, 36 cores | 16.2 | 52.3 | 0.0 | 5.9 | 25.5 |
| 6 compact, 24 cores | 23.5 | 27.1 | 0.0 | 6.8 | 42.5 |
| 6 ingest, 24 cores | 26.8 | 24.8 | 0.0 | 13.0 | 35.3 |
| 12 query, 48 cores | 26.3 | 38.4 | 0.0 | 5.5 | 29.7 |
| 150 store, 304 cores | 1.5 | 12.1 | 0.5 | 8.3 | 77.6 |

The least time for the work of these 60.0 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 80 | 3964 | 41.1 | 34.2 | 0.00133 |
| compact | 348 | 393 | 30.4 | 6.78 | 0.002 |
| ingest | 327 | 94 | 31 | 5.65 | 0.00521 |
| query | 4258 | 822 | 38.8 | 36.7 | 0.00334 |
| store | 959 | 640 | 8.12 | 0.662 | 1.89 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 45 | 5.04 | 90.6 | 7.85 | 56.7 | 13.6 | 249k | 20.4 | 567 | 54.6 | 5.35 |
| m150/load | 46.1 | 8.98 | 93 | 7.19 | 62.6 | 12.2 | 270k | 7.93 | 646 | 53.5 | 5.35 |
| m153/load | 45.4 | 4.55 | 96.9 | 9.73 | 60.3 | 12.1 | 207k | 30.9 | 525 | 44.6 | 7.97 |
| m155/load | 44.8 | 4.83 | 92.9 | 8.37 | 60 | 12.9 | 225k | 34.3 | 570 | 45.2 | 4.6 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| archiving | 385 | 0.445 | 1.67 | 1.89 | 0.159 | 29 | 32 |
| high_level | 16 | 12.2 | 19.6 | 19.6 | 0.904 | 51.9 | 46.6 |
| level_merge | 21 | 1.1 | 14.8 | 14.8 | 0.0734 | 2.82 | 0.974 |
| log_merge | 521 | 0.701 | 2.26 | 2.62 | 1.34 | 76.7 | 104 |
| low_level | 16 | 4.73 | 17 | 17 | 1.42 | 79.8 | 68.8 |
| table_merge | 477 | 0.114 | 5.82 | 11 | 0.72 | 118 | 116 |

Paths, until a node's socket has taken their last byte.

| node | paths | median, s | p99 | of the slowest 1% | finished, s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| m161/main | 1.91k | 0.456 | 1.44 | 55 | 59.9 | 19.9 | 545 | 302 | 101 |
| m160/main | 2.08k | 0.428 | 1.28 | 38 | 59.9 | 5.78 | 611 | 334 | 143 |
| m167/main | 1.98k | 0.423 | 1.21 | 25 | 60 | 15.5 | 577 | 342 | 174 |
| m157/main | 2.46k | 0.357 | 1.07 | 20 | 60 | 0.634 | 452 | 385 | 168 |
| m163/main | 2.2k | 0.394 | 1.14 | 20 | 60 | 7.39 | 586 | 368 | 175 |
| m164/main | 2.27k | 0.384 | 1.11 | 19 | 60 | 3.99 | 542 | 394 | 192 |
| m156/main | 2.02k | 0.417 | 1.13 | 17 | 59.9 | 3.17 | 552 | 340 | 168 |
| m162/main | 2.11k | 0.422 | 1.13 | 17 | 60 | 7.28 | 578 | 355 | 203 |
| m158/main | 2.32k | 0.374 | 1.06 | 14 | 60 | 3 | 521 | 394 | 163 |
| m159/main | 2.23k | 0.402 | 1.04 | 13 | 60 | 7.89 | 556 | 346 | 136 |
| m166/main | 2.18k | 0.386 | 1.06 | 12 | 59.9 | 12.8 | 560 | 343 | 91.1 |
| m165/main | 2.17k | 0.398 | 1.03 | 10 | 60 | 3.75 | 620 | 354 | 128 |
