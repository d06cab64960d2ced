
## burst-mixed

a running cluster's query nodes are not restarted, so they may have been warm

The generators' figures.

| row | figures |
| --- | --- |
| query_ms | p50 855, p99 2.21k, max 2.51k, count 200 |
| query_first_byte_ms | p50 550, p99 1.11k, max 1.12k, count 200 |
| query_rounds | p50 10, p99 13, max 13, count 200 |
| query_reads | p50 29, p99 389, max 517, count 200 |
| query_mean | depth 364k, reply_bytes 9.07M, store_bytes 2.24M, store_reads 63.5, retries 0.085, dollars_per_thousand 0.0254 |
| query_slowest_percent | ms 2.39k, first_byte_ms 1.09k, rounds 10, reply_bytes 13.9M, store_bytes 6.27M |
| appends | nodes_per_s 1.3M, retries 0, batches_held_back 8.4k |
| ack_ms | p50 291, p99 1.25k, max 2.18k, count 38.7k |
| merge_lag_s | p50 4.97, max 6.62, end 6.62 |
| pack_lag_s | p50 11.3, max 15.7, end 15.7 |
| tree | nodes 38M, live_bytes 3.1G, per_body_byte 1.2 |

When the query nodes had finished.

| half, s | 90% | last |
| --- | --- | --- |
| 1.56 | 1.87 | 2.55 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 12 bench, 36 cores | 15.6 | 27.2 | 0.0 | 11.8 | 45.4 |
| 6 compact, 24 cores | 10.4 | 16.5 | 0.0 | 9.1 | 64.0 |
| 6 ingest, 24 cores | 18.3 | 19.7 | 0.0 | 9.3 | 52.7 |
| 12 query, 50 cores | 6.4 | 13.2 | 0.0 | 7.3 | 73.2 |
| 150 store, 307 cores | 1.0 | 9.1 | 0.4 | 7.5 | 82.0 |

The least time for the work of these 1.9 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 74 | 962 | 0.8 | 0.259 | 0 |
| compact | 22 | 103 | 0.503 | 0.0552 | 0 |
| ingest | 254 | 64 | 0.711 | 0.136 | 0 |
| query | 969 | 228 | 0.366 | 0.26 | 0.0233 |
| store | 237 | 332 | 0.19 | 0.00713 | 0.0367 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 48.7 | 3.31 | 88.3 | 5.59 | 53.4 | 14.9 | 162k | 16 | 510 | 39.2 | 6.14 |
| m151/load | 50.5 | 4.55 | 106 | 6.09 | 66.6 | 15.1 | 161k | 55.7 | 581 | 30.1 | 17.3 |
| m153/load | 46.1 | 4.88 | 104 | 8.69 | 61.5 | 12 | 337k | 6.59 | 504 | 78.2 | 12.4 |
| m150/load | 50 | 3.89 | 90.5 | 6.52 | 53.3 | 19.7 | 107k | 5.36 | 526 | 25.8 | 0.989 |

Paths, until a node's socket has taken their last byte.

| node | paths | median, s | p99 | of the slowest 1% | finished, s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| m162/small | 16 | 1.58 | 2.4 | 3 | 2.55 | 76.9 | 613 | 39.4 | 33.9 |
| m161/small | 18 | 0.969 | 1.24 | 0 | 1.32 | 16.6 | 524 | 108 | 79.6 |
| m159/small | 17 | 0.747 | 1.58 | 0 | 1.68 | 10.9 | 556 | 50.5 | 29 |
| m157/small | 17 | 0.628 | 1.77 | 0 | 1.86 | 0.903 | 506 | 61.8 | 24.7 |
| m158/small | 17 | 0.779 | 1.56 | 0 | 1.66 | 0.697 | 442 | 62.8 | 35.7 |
| m160/small | 17 | 0.193 | 1.32 | 0 | 1.48 | 46.3 | 691 | 20.7 | 14.3 |
| m156/small | 16 | 0.654 | 1.75 | 0 | 1.87 | 7.82 | 545 | 55.8 | 25.9 |
| m166/small | 16 | 0.804 | 1.29 | 0 | 1.41 | 3.12 | 558 | 63.3 | 24.7 |
| m164/small | 17 | 0.807 | 1.25 | 0 | 1.37 | 6.65 | 525 | 54.6 | 20.4 |
| m167/small | 16 | 0.822 | 1.43 | 0 | 1.56 | 3.22 | 538 | 60.2 | 24.3 |
| m165/small | 16 | 0.745 | 1.62 | 0 | 1.77 | 4.32 | 475 | 60.4 | 23.5 |
| m163/small | 17 | 0.733 | 1.11 | 0 | 1.24 | 15.2 | 550 | 88.2 | 86.7 |

## mixed

The generators' figures.

| row | figures |
| --- | --- |
| query_ms | p50 352, p99 1.35k, max 5.05k, count 12.3k |
| query_first_byte_ms | p50 54.2, p99 441, max 980, count 12.3k |
| query_rounds | p50 1, p99 8, max 15, count 12.3k |
| query_reads | p50 2, p99 30, max 65, count 12.3k |
| query_mean | depth 373k, reply_bytes 8.93M, store_bytes 115k, store_reads 5.05, retries 0, dollars_per_thousand 0.00202 |
| query_slowest_percent | ms 1.96k, first_byte_ms 201, rounds 2.58, reply_bytes 13.4M, store_bytes 260k |
| query_p99_by_quarter_ms | first 1.26k, second 1.36k, third 1.36k, fourth 1.46k |
| query_hot_ms | p50 264, p99 1.13k, max 3.61k, count 4.88k |
| query_fresh_ms | p50 458, p99 1.57k, max 5.05k, count 3.66k |
| query_unseen_ms | p50 365, p99 1.29k, max 4.96k, count 3.71k |
| query_rare_ms | p50 291, p99 983, max 2.77k, count 7.9k |
| query_common_ms | p50 468, p99 1.64k, max 3.61k, count 3.12k |
| query_all_ms | p50 641, p99 2.28k, max 5.05k, count 1.23k |
| queries | with_warmup 16.9k, per_s 482, reply_bytes_per_s 4.3G, waiting_for_checks_percent 0 |
| appends | nodes_per_s 1.52M, retries 0, batches_held_back 9.31k |
| ack_ms | p50 241, p99 857, max 2.38k, count 408k |
| merge_lag_s | p50 7.91, max 12.2, end 6.21 |
| pack_lag_s | p50 16.4, max 20.9, end 15.7 |
| tree | nodes 90.5M, live_bytes 10.3G, per_body_byte 1.66 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 12 bench, 36 cores | 11.5 | 49.7 | 0.0 | 8.4 | 30.4 |
| 6 compact, 24 cores | 15.6 | 22.0 | 0.0 | 6.0 | 56.4 |
| 6 ingest, 24 cores | 24.0 | 24.6 | 0.0 | 8.0 | 43.4 |
| 12 query, 47 cores | 11.1 | 30.5 | 0.0 | 4.5 | 53.9 |
| 150 store, 307 cores | 1.0 | 8.9 | 0.5 | 6.3 | 83.3 |

The least time for the work of these 25.0 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 80 | 4304 | 15.3 | 15.5 | 0 |
| compact | 206 | 233 | 9.39 | 1.67 | 0.00287 |
| ingest | 315 | 91 | 12.2 | 2.27 | 0.00245 |
| query | 4330 | 75 | 10.4 | 15.6 | 0.002 |
| store | 309 | 491 | 2.46 | 0.141 | 0.583 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 44.6 | 3.07 | 86.2 | 6.52 | 51.6 | 14.3 | 248k | 14.2 | 552 | 52.6 | 3.38 |
| m153/load | 46.4 | 6.76 | 110 | 8.4 | 65.6 | 9.35 | 497k | 8.89 | 592 | 89.4 | 10.2 |
| m152/load | 44.3 | 2.76 | 86.8 | 7.48 | 50 | 15.9 | 246k | 19.2 | 524 | 54.9 | 4.21 |
| m151/load | 44.7 | 3.18 | 83.3 | 4.7 | 50.8 | 12.4 | 250k | 25 | 534 | 44.7 | 2.7 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| archiving | 74 | 0.727 | 1.43 | 1.43 | 0.141 | 26 | 28.6 |
| level_merge | 8 | 0.309 | 1.49 | 1.49 | 0.0242 | 1.36 | 0.00253 |
| log_merge | 70 | 0.944 | 1.75 | 1.75 | 1.11 | 65.2 | 109 |
| low_level | 5 | 7.7 | 10.2 | 10.2 | 1.44 | 77.2 | 65.4 |
| table_merge | 93 | 0.0989 | 2.03 | 2.03 | 0.287 | 40.2 | 46.4 |

Paths, until a node's socket has taken their last byte.

| node | paths | median, s | p99 | of the slowest 1% | finished, s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| m159/small | 1.03k | 0.279 | 1.58 | 15 | 25 | 19.8 | 601 | 366 | 143 |
| m160/small | 979 | 0.306 | 1.3 | 14 | 25 | 6.72 | 613 | 362 | 114 |
| m161/small | 991 | 0.318 | 1.29 | 13 | 24.9 | 10.2 | 569 | 359 | 199 |
| m158/small | 1.02k | 0.301 | 1.53 | 12 | 25 | 3.34 | 526 | 367 | 208 |
| m162/small | 1.01k | 0.298 | 1.26 | 12 | 25 | 1.91 | 586 | 365 | 153 |
| m163/small | 994 | 0.317 | 1.23 | 11 | 24.9 | 1.42 | 529 | 356 | 229 |
| m164/small | 1.13k | 0.281 | 1.18 | 10 | 25 | 5.99 | 523 | 398 | 200 |
| m165/small | 916 | 0.327 | 1.21 | 9 | 25 | 5.1 | 617 | 329 | 156 |
| m156/small | 942 | 0.319 | 1.13 | 8 | 25 | 5.04 | 549 | 341 | 347 |
| m167/small | 987 | 0.301 | 1.15 | 8 | 25 | 24.1 | 539 | 356 | 130 |
| m157/small | 1.04k | 0.301 | 1.11 | 7 | 24.9 | 1.54 | 525 | 366 | 165 |
| m166/small | 1.01k | 0.299 | 0.975 | 3 | 25 | 22.7 | 549 | 365 | 93.4 |
