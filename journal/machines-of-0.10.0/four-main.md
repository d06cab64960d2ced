
## burst-mixed

a running cluster's query nodes are not restarted, so they may have been warm

The generators' figures.

| row | figures |
| --- | --- |
| query_ms | p50 1.19k, p99 2.15k, max 2.25k, count 200 |
| query_first_byte_ms | p50 802, p99 1.63k, max 1.69k, count 200 |
| query_rounds | p50 9, p99 15, max 16, count 200 |
| query_reads | p50 81, p99 301, max 357, count 200 |
| query_mean | depth 360k, reply_bytes 8.45M, store_bytes 5.93M, store_reads 98.8, retries 0.085, dollars_per_thousand 0.0395 |
| query_slowest_percent | ms 2.22k, first_byte_ms 1.22k, rounds 10, reply_bytes 12.9M, store_bytes 5.72M |
| appends | nodes_per_s 1.41M, retries 0, batches_held_back 122 |
| ack_ms | p50 271, p99 459, max 803, count 37.9k |
| merge_lag_s | p50 8.6, max 14.7, end 10.4 |
| pack_lag_s | p50 10, max 20.3, end 20.3 |
| tree | nodes 4.54G, live_bytes 421G, per_body_byte 1.36 |

When the query nodes had finished.

| half, s | 90% | last |
| --- | --- | --- |
| 1.71 | 2.18 | 2.37 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 9 bench, 36 cores | 23.1 | 25.6 | 0.0 | 20.8 | 30.6 |
| 6 compact, 24 cores | 9.4 | 11.2 | 0.0 | 9.9 | 69.5 |
| 6 ingest, 24 cores | 18.6 | 18.6 | 0.0 | 19.7 | 43.0 |
| 12 query, 48 cores | 12.0 | 20.8 | 0.0 | 12.8 | 54.4 |
| 53 store, 107 cores | 1.2 | 11.9 | 0.7 | 8.5 | 77.7 |

The least time for the work of these 2.2 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 74 | 772 | 1.06 | 0.323 | 0.000889 |
| compact | 126 | 133 | 0.449 | 0.0834 | 0 |
| ingest | 189 | 64 | 0.812 | 0.118 | 0 |
| query | 771 | 575 | 0.714 | 0.242 | 0.887 |
| store | 469 | 320 | 0.285 | 0.0333 | 0.0742 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 47 | 5.52 | 93.3 | 8.44 | 63 | 13.6 | 195k | 31.9 | 725 | 31.1 | 4.16 |
| m59/load | 48.5 | 11.3 | 113 | 6.36 | 88.8 | 11.1 | 129k | 54.3 | 903 | 21.6 | 10.5 |
| m54/load | 46 | 5.74 | 107 | 11.1 | 68 | 8.68 | 183k | 38 | 789 | 30.5 | 6.84 |
| m55/load | 47.4 | 5.18 | 93.6 | 11.2 | 61.5 | 17.5 | 252k | 26.5 | 675 | 38 | 3.69 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| table_merge | 2 | 0.0964 | 0.161 | 0.161 | 0.306 | 19 | 29.3 |

Paths, until a node's socket has taken their last byte.

| node | paths | median, s | p99 | of the slowest 1% | finished, s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| m76/main | 16 | 1.29 | 2.13 | 2 | 2.18 | 44.8 | 686 | 60.9 | 59.6 |
| m63/main | 29 | 1.59 | 2.22 | 1 | 2.37 | 15.9 | 874 | 136 | 66.9 |
| m66/main | 17 | 1 | 1.28 | 0 | 1.36 | 10 | 596 | 65.3 | 46.5 |
| m60/main | 16 | 0.832 | 1.28 | 0 | 1.38 | 11.7 | 587 | 64.9 | 43.1 |
| m62/main | 5 | 0.377 | 0.399 | 0 | 0.449 | 76.2 | 795 | 0.146 | 2.07 |
| m67/main | 17 | 1.1 | 1.47 | 0 | 1.49 | 11.9 | 615 | 56.2 | 30 |
| m64/main | 17 | 1.16 | 1.89 | 0 | 2.02 | 48.1 | 696 | 67 | 18.9 |
| m61/main | 17 | 1 | 1.61 | 0 | 1.67 | 20.6 | 630 | 59.1 | 30.4 |
| m65/main | 17 | 0.994 | 1.68 | 0 | 1.83 | 8.07 | 640 | 58.5 | 33.8 |
| m74/main | 17 | 1.14 | 1.62 | 0 | 1.77 | 11.4 | 559 | 58.5 | 59.2 |
| m75/main | 16 | 0.966 | 1.55 | 0 | 1.71 | 36.3 | 618 | 51.5 | 9.72 |
| m77/main | 16 | 0.906 | 1.61 | 0 | 1.76 | 21.6 | 632 | 46.9 | 16.1 |

## mixed

The generators' figures.

| row | figures |
| --- | --- |
| query_ms | p50 488, p99 2.74k, max 11.9k, count 14.8k |
| query_first_byte_ms | p50 124, p99 479, max 2.47k, count 14.8k |
| query_rounds | p50 2, p99 8, max 12, count 14.8k |
| query_reads | p50 10, p99 75, max 342, count 14.8k |
| query_mean | depth 380k, reply_bytes 9.01M, store_bytes 469k, store_reads 15.6, retries 0.000203, dollars_per_thousand 0.00623 |
| query_slowest_percent | ms 5.96k, first_byte_ms 678, rounds 4.22, reply_bytes 9.82M, store_bytes 2.28M |
| query_p99_by_quarter_ms | first 1.92k, second 2.43k, third 2.59k, fourth 3.14k |
| query_hot_ms | p50 359, p99 2.4k, max 11.1k, count 5.96k |
| query_fresh_ms | p50 579, p99 2.99k, max 11.9k, count 4.41k |
| query_unseen_ms | p50 558, p99 3.11k, max 10.7k, count 4.4k |
| query_rare_ms | p50 411, p99 2.4k, max 11.1k, count 9.61k |
| query_common_ms | p50 611, p99 2.64k, max 11.8k, count 3.72k |
| query_all_ms | p50 853, p99 3.37k, max 11.9k, count 1.45k |
| queries | with_warmup 19.1k, per_s 324, reply_bytes_per_s 2.92G, waiting_for_checks_percent 0 |
| appends | nodes_per_s 1.5M, retries 0, batches_held_back 1.89k |
| ack_ms | p50 272, p99 528, max 980, count 724k |
| merge_lag_s | p50 11.8, max 16.9, end 7.25 |
| pack_lag_s | p50 20.1, max 35.4, end 19.3 |
| tree | nodes 4.63G, live_bytes 433G, per_body_byte 1.37 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 9 bench, 36 cores | 13.4 | 38.8 | 0.0 | 18.3 | 29.5 |
| 6 compact, 24 cores | 16.3 | 16.1 | 0.0 | 16.2 | 51.5 |
| 6 ingest, 24 cores | 28.4 | 24.0 | 0.0 | 14.9 | 32.7 |
| 12 query, 48 cores | 13.6 | 29.4 | 0.0 | 16.7 | 40.4 |
| 53 store, 107 cores | 1.6 | 14.0 | 0.9 | 11.1 | 72.4 |

The least time for the work of these 45.0 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 80 | 2922 | 23.5 | 25.2 | 0.00444 |
| compact | 271 | 283 | 14.6 | 3.66 | 0.00467 |
| ingest | 299 | 89 | 23.6 | 3.86 | 0.00148 |
| query | 2968 | 176 | 19.3 | 19.2 | 0.00433 |
| store | 441 | 529 | 7.02 | 0.775 | 2.17 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 45.5 | 5.3 | 92.2 | 7.13 | 58.2 | 13.5 | 248k | 20.8 | 704 | 49.8 | 4.34 |
| m59/load | 48.8 | 11.3 | 106 | 7.69 | 80.6 | 12.1 | 160k | 44.1 | 771 | 31.7 | 10.9 |
| m56/load | 45.6 | 5.86 | 94.5 | 7.33 | 60 | 11.4 | 320k | 17.5 | 679 | 58.8 | 1.5 |
| m58/load | 44.7 | 4.13 | 93 | 6.54 | 57.1 | 13.1 | 212k | 25.5 | 795 | 40.9 | 1.06 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| archiving | 164 | 0.723 | 2.36 | 2.74 | 0.175 | 24.2 | 26.8 |
| level_merge | 15 | 0.334 | 0.647 | 0.647 | 0.00998 | 0.314 | 0.0107 |
| log_merge | 135 | 1.02 | 4.64 | 4.79 | 1.38 | 86.9 | 107 |
| low_level | 13 | 5.12 | 8.49 | 8.49 | 1.93 | 91 | 74.9 |
| table_merge | 177 | 0.116 | 12.1 | 13.7 | 0.644 | 75.6 | 79.7 |

Paths, until a node's socket has taken their last byte.

| node | paths | median, s | p99 | of the slowest 1% | finished, s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| m62/main | 128 | 5.23 | 11.5 | 106 | 44.5 | 75.6 | 898 | 25 | 40 |
| m64/main | 828 | 0.698 | 2.42 | 15 | 44.9 | 63.5 | 770 | 170 | 141 |
| m74/main | 1.13k | 0.512 | 1.96 | 7 | 45 | 27.9 | 691 | 233 | 257 |
| m60/main | 1.35k | 0.374 | 1.96 | 6 | 44.9 | 14 | 691 | 273 | 131 |
| m63/main | 1.44k | 0.406 | 1.77 | 5 | 45 | 22.2 | 728 | 295 | 102 |
| m67/main | 1.46k | 0.38 | 1.63 | 2 | 44.9 | 4.94 | 619 | 292 | 247 |
| m77/main | 1.53k | 0.356 | 1.35 | 2 | 45 | 3.99 | 653 | 310 | 141 |
| m61/main | 1.24k | 0.48 | 1.49 | 1 | 45 | 20.7 | 744 | 257 | 272 |
| m65/main | 1.49k | 0.379 | 1.47 | 1 | 45 | 3.44 | 586 | 307 | 290 |
| m76/main | 1.25k | 0.44 | 1.51 | 1 | 44.9 | 29.2 | 728 | 253 | 142 |
| m66/main | 1.34k | 0.432 | 1.57 | 0 | 44.9 | 11.6 | 709 | 276 | 290 |
| m75/main | 1.38k | 0.408 | 1.34 | 0 | 45 | 14.9 | 597 | 276 | 101 |
