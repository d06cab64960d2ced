
## burst-mixed

a running cluster's query nodes are not restarted, so they may have been warm

The generators' figures.

| row | figures |
| --- | --- |
| query_ms | p50 2.29k, p99 3.45k, max 3.53k, count 200 |
| query_first_byte_ms | p50 1.9k, p99 3.21k, max 3.28k, count 200 |
| query_rounds | p50 13, p99 19, max 26, count 200 |
| query_reads | p50 359, p99 2.12k, max 2.51k, count 200 |
| query_mean | depth 361k, reply_bytes 8.57M, store_bytes 20.2M, store_reads 521, retries 0, dollars_per_thousand 0.208 |
| query_slowest_percent | ms 3.49k, first_byte_ms 3.14k, rounds 14, reply_bytes 11.2M, store_bytes 28.1M |
| appends | nodes_per_s 1.41M, retries 0, batches_held_back 2 |
| ack_ms | p50 220, p99 356, max 415, count 56.6k |
| ack_since_sent_ms | p50 219, p99 354, max 411, count 56.6k |
| merge_lag_s | p50 8.97, max 21.4, end 21.4 |
| pack_lag_s | p50 8.97, max 21.4, end 21.4 |
| tree | nodes 30.2G, live_bytes 3T, per_body_byte 1.45 |

When the query nodes had finished.

| half, s | 90% | last |
| --- | --- | --- |
| 2.91 | 3.38 | 3.64 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 12 bench, 36 cores | 22.7 | 26.5 | 0.0 | 10.2 | 40.7 |
| 6 compact, 24 cores | 8.1 | 11.9 | 0.0 | 6.6 | 73.4 |
| 6 ingest, 24 cores | 23.6 | 25.7 | 0.0 | 5.4 | 45.3 |
| 12 query, 48 cores | 22.3 | 31.1 | 0.0 | 8.0 | 38.5 |
| 150 store, 305 cores | 1.3 | 10.8 | 0.4 | 2.9 | 84.5 |

The least time for the work of these 3.4 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 74 | 384 | 1.66 | 0.187 | 0.000333 |
| compact | 84 | 66 | 0.677 | 0.0814 | 0.000667 |
| ingest | 251 | 84 | 1.67 | 0.244 | 0 |
| query | 439 | 1097 | 1.81 | 0.533 | 0.173 |
| store | 801 | 284 | 0.409 | 0.0311 | 0.087 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 44.4 | 3.51 | 83.6 | 6.27 | 49.9 | 16.1 | 225k | 9.17 | 607 | 40.3 | 0.869 |
| m191/main | 43.9 | 4.73 | 87.3 | 10.1 | 49 | 17.7 | 216k | 6.18 | 734 | 39.2 | 0.752 |
| m187/main | 44.6 | 4.66 | 80.6 | 6.91 | 54.4 | 17.9 | 218k | 14.9 | 654 | 37.6 | 1.79 |
| m189/main | 45 | 2.46 | 83.8 | 3.42 | 44.7 | 27.1 | 222k | 0.957 | 455 | 40.3 | 1.15 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| level_merge | 1 | 1.73 | 1.73 | 1.73 | 0.117 | 6.43 | 1.39 |
| log_merge | 3 | 0.536 | 0.613 | 0.613 | 0.264 | 13.9 | 7.61 |
| table_merge | 1 | 0.0958 | 0.0958 | 0.0958 | 0.0243 | 2.07 | 3.41 |

Paths, until a node's socket has taken their last byte.

| node | paths | median, s | p99 | of the slowest 1% | finished, s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| m196/m1 | 17 | 3.25 | 3.51 | 3 | 3.64 | 12.2 | 614 | 22.7 | 78.2 |
| m205/m1 | 16 | 2.67 | 3.37 | 0 | 3.38 | 13.8 | 702 | 28.1 | 24.6 |
| m198/m1 | 17 | 2.38 | 2.99 | 0 | 2.99 | 14.6 | 639 | 34.7 | 35.2 |
| m194/m1 | 16 | 1.8 | 2.65 | 0 | 2.79 | 13.8 | 552 | 32.7 | 11.4 |
| m203/m1 | 16 | 2.15 | 2.39 | 0 | 2.51 | 13.9 | 564 | 41.5 | 25 |
| m197/m1 | 17 | 2.13 | 2.33 | 0 | 2.43 | 11.7 | 434 | 46.5 | 31.9 |
| m195/m1 | 17 | 2.59 | 3.11 | 0 | 3.24 | 13.8 | 650 | 32.7 | 23.9 |
| m200/m1 | 17 | 2.31 | 3.1 | 0 | 3.33 | 11.6 | 616 | 33.8 | 19.5 |
| m204/m1 | 16 | 1.8 | 2.03 | 0 | 2.25 | 15.1 | 580 | 33.7 | 16.6 |
| m202/m1 | 17 | 2.44 | 3.09 | 0 | 3.32 | 13 | 593 | 42.8 | 20.9 |
| m199/m1 | 17 | 2.38 | 2.67 | 0 | 2.91 | 12.4 | 554 | 41.3 | 33.2 |
| m201/m1 | 17 | 1.65 | 1.91 | 0 | 2.19 | 10.4 | 509 | 41.5 | 22.5 |

## mixed

The generators' figures.

| row | figures |
| --- | --- |
| query_ms | p50 696, p99 2.07k, max 3.73k, count 16.2k |
| query_first_byte_ms | p50 318, p99 1.07k, max 1.98k, count 16.2k |
| query_rounds | p50 4, p99 14, max 36, count 16.2k |
| query_reads | p50 78, p99 596, max 2.13k, count 16.2k |
| query_mean | depth 381k, reply_bytes 9.21M, store_bytes 3.75M, store_reads 107, retries 0.000308, dollars_per_thousand 0.043 |
| query_slowest_percent | ms 2.37k, first_byte_ms 895, rounds 9.36, reply_bytes 14.3M, store_bytes 13.4M |
| query_p99_by_quarter_ms | first 2.14k, second 2.03k, third 1.89k, fourth 2.08k |
| query_hot_ms | p50 419, p99 1.74k, max 3.5k, count 6.53k |
| query_fresh_ms | p50 824, p99 2.15k, max 3.73k, count 4.88k |
| query_unseen_ms | p50 860, p99 2.21k, max 3.19k, count 4.8k |
| query_rare_ms | p50 596, p99 1.67k, max 2.94k, count 10.5k |
| query_common_ms | p50 844, p99 2.1k, max 3.14k, count 4.13k |
| query_all_ms | p50 1.11k, p99 2.62k, max 3.73k, count 1.64k |
| queries | with_warmup 18.6k, per_s 267, reply_bytes_per_s 2.46G, waiting_for_checks_percent 0 |
| appends | nodes_per_s 1.5M, retries 0, batches_held_back 41.7k |
| ack_ms | p50 233, p99 1.27k, max 3.4k, count 964k |
| ack_since_sent_ms | p50 230, p99 698, max 2.87k, count 964k |
| ack_p99_by_quarter_ms | first 1.84k, second 552, third 368, fourth 380 |
| merge_lag_s | p50 12.1, max 22.7, end 11.9 |
| pack_lag_s | p50 19, max 30.5, end 16.8 |
| tree | nodes 30.3G, live_bytes 3.01T, per_body_byte 1.46 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 12 bench, 36 cores | 17.7 | 49.9 | 0.0 | 9.8 | 22.7 |
| 6 compact, 24 cores | 27.9 | 26.5 | 0.0 | 8.6 | 37.0 |
| 6 ingest, 24 cores | 25.7 | 27.6 | 0.0 | 4.0 | 42.7 |
| 12 query, 48 cores | 34.9 | 38.3 | 0.0 | 7.4 | 19.4 |
| 150 store, 303 cores | 1.9 | 14.3 | 0.5 | 3.3 | 80.1 |

The least time for the work of these 60.0 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 80 | 2456 | 40.5 | 21.2 | 0.000918 |
| compact | 324 | 364 | 32.6 | 6.27 | 0.004 |
| ingest | 327 | 92 | 32 | 5.63 | 0.00267 |
| query | 2738 | 1255 | 43.9 | 23.6 | 0.00233 |
| store | 1376 | 619 | 9.7 | 0.949 | 1.42 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 43.8 | 3.54 | 85.7 | 7.63 | 50.9 | 13.7 | 249k | 6.6 | 601 | 54.4 | 4.82 |
| m187/main | 44.1 | 3.79 | 94.7 | 13.9 | 57.3 | 13.7 | 158k | 21.3 | 670 | 32.3 | 6.23 |
| m192/main | 44 | 4.23 | 87.9 | 7.2 | 52.1 | 13.1 | 250k | 2.02 | 634 | 54.7 | 3.9 |
| m191/main | 43.8 | 4.54 | 86 | 6.69 | 51.8 | 13.6 | 248k | 7.2 | 704 | 52.2 | 3.77 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| archiving | 268 | 0.55 | 2.18 | 3.77 | 0.203 | 30.7 | 33.8 |
| high_level | 30 | 5.31 | 12.3 | 12.3 | 1.36 | 71.6 | 65.7 |
| level_merge | 41 | 0.728 | 4.98 | 4.98 | 0.0552 | 2.05 | 0.671 |
| log_merge | 478 | 0.717 | 2.33 | 2.75 | 1.57 | 77.2 | 105 |
| low_level | 28 | 3.26 | 7.28 | 7.28 | 1.67 | 80.3 | 70.1 |
| table_merge | 314 | 0.11 | 6.67 | 8.99 | 0.595 | 63.9 | 63.3 |

Paths, until a node's socket has taken their last byte.

| node | paths | median, s | p99 | of the slowest 1% | finished, s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| m205/m1 | 1.1k | 0.748 | 2.17 | 30 | 60 | 10.6 | 689 | 200 | 189 |
| m204/m1 | 1.06k | 0.76 | 2.34 | 25 | 60 | 17.6 | 682 | 194 | 188 |
| m202/m1 | 1.38k | 0.629 | 2.15 | 20 | 60 | 8.08 | 588 | 241 | 221 |
| m196/m1 | 1.31k | 0.641 | 2.04 | 16 | 60 | 8.98 | 592 | 219 | 243 |
| m195/m1 | 1.24k | 0.73 | 1.89 | 12 | 59.9 | 10.2 | 612 | 202 | 165 |
| m199/m1 | 1.34k | 0.658 | 1.89 | 12 | 59.9 | 9.42 | 510 | 236 | 241 |
| m198/m1 | 1.42k | 0.621 | 1.81 | 11 | 59.9 | 9.17 | 598 | 253 | 290 |
| m194/m1 | 1.15k | 0.743 | 1.9 | 8 | 60 | 9.45 | 666 | 208 | 165 |
| m197/m1 | 1.56k | 0.561 | 1.62 | 8 | 60 | 6.22 | 503 | 254 | 292 |
| m200/m1 | 1.5k | 0.571 | 1.72 | 8 | 60 | 5.85 | 606 | 230 | 240 |
| m201/m1 | 1.64k | 0.52 | 1.65 | 6 | 60 | 4.85 | 526 | 262 | 251 |
| m203/m1 | 1.33k | 0.62 | 1.82 | 6 | 59.9 | 8.65 | 596 | 239 | 108 |
