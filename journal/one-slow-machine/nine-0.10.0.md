
## load

The generators' figures.

| row | figures |
| --- | --- |
| catching_up | seconds 9.41 |
| appends | seconds 25.4, nodes_per_s 493k, retries 0 |
| merge_lag_s | p50 5.37, max 8.22, end 0 |
| pack_lag_s | p50 8.22, max 13.6, end 0 |
| tree | nodes 12.5M, live_bytes 939M, per_body_byte 1.1 |

When the machines had finished.

| role | half, s | 90% | last | which was | its work to the mean | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bench | 26 | 35 | 35 | m22/old1 | 0.00334 | 4.07 | 718 | 0.026 | 0 |
| compact | 35 | 35 | 35 | m18/old1 | 0.251 | 22.7 | 703 | 1.84 | 1.26 |
| ingest | 26 | 38 | 38 | m13/old1 | 0.968 | 0.434 | 537 | 30.4 | 10.1 |
| store | 34 | 37 | 38 | m5/old1 | 1.35 | 62.9 | 872 | 1.9 | 3.34 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 2 bench, 8 cores | 4.9 | 2.8 | 0.0 | 0.7 | 91.5 |
| 3 compact, 12 cores | 3.0 | 13.1 | 0.0 | 4.3 | 79.7 |
| 3 ingest, 12 cores | 5.7 | 19.1 | 0.0 | 0.6 | 74.6 |
| 3 query, 12 cores | 0.2 | 11.7 | 0.0 | 1.6 | 86.5 |
| 12 store, 24 cores | 0.4 | 6.3 | 0.4 | 1.7 | 91.2 |

The least time for the work of these 25.4 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 21 | 0 | 1.98 | 0.456 | 0.012 |
| compact | 18 | 20 | 4.07 | 0.294 | 0.0154 |
| ingest | 120 | 52 | 6.29 | 1.75 | 0.0227 |
| query | 0 | 0 | 3.02 | 0.00105 | 0.016 |
| store | 21 | 103 | 1.71 | 0.376 | 0.314 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 23 | 6.27 | 27.6 | 0.576 | 4.82 | 2.03 | 156k | 2.64 | 637 | 40 | 14.8 |
| m13/old1 | 28 | 5.04 | 39.5 | 0.876 | 6.79 | 1.47 | 153k | 0.453 | 578 | 41 | 13.5 |
| m12/old1 | 25.2 | 8.52 | 24.8 | 0.877 | 4.33 | 2.8 | 156k | 2.12 | 714 | 39.5 | 14.3 |
| m14/old1 | 16.4 | 5.36 | 18.9 | 0.0181 | 3.42 | 1.85 | 161k | 5.35 | 618 | 39.6 | 16.7 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| level_merge | 7 | 0.422 | 0.546 | 0.546 | 0.0615 | 2.61 | 0.641 |
| log_merge | 46 | 0.166 | 0.388 | 0.388 | 0.101 | 0.866 | 26.2 |
| low_level | 6 | 1.02 | 1.53 | 1.53 | 0.326 | 15.8 | 15.4 |

## rare

The generators' figures.

| row | figures |
| --- | --- |
| query_ms | p50 82.5, p99 1.03k, max 26.9k, count 131k |
| query_first_byte_ms | p50 72, p99 1.03k, max 26.9k, count 131k |
| query_rounds | p50 1, p99 5, max 107, count 131k |
| query_reads | p50 1, p99 61, max 796, count 131k |
| query_mean | depth 388k, reply_bytes 320k, store_bytes 156k, store_reads 7.16, retries 0, dollars_per_thousand 0.00286 |
| query_slowest_percent | ms 1.45k, first_byte_ms 1.45k, rounds 5.88, reply_bytes 332k, store_bytes 1.11M |
| query_p99_by_quarter_ms | first 508, second 784, third 1.22k, fourth 1.33k |
| query_hot_ms | p50 24, p99 101, max 696, count 52k |
| query_fresh_ms | p50 294, p99 1.26k, max 26.9k, count 39.4k |
| query_unseen_ms | p50 127, p99 925, max 1.94k, count 39.5k |
| queries | with_warmup 152k, per_s 1.09k, reply_bytes_per_s 348M, waiting_for_checks_percent 0 |
| appends | nodes_per_s 1.54M, retries 2.11k, batches_held_back 1.44M |
| ack_ms | p50 2.28k, p99 9.74k, max 12.3k, count 1.98M |
| ack_since_sent_ms | p50 433, p99 1.78k, max 5.4k, count 1.98M |
| ack_p99_by_quarter_ms | first 7.94k, second 10.4k, third 5.25k, fourth 4.86k |
| merge_lag_s | p50 8.01, max 11.4, end 4.67 |
| pack_lag_s | p50 15, max 25.8, end 14.2 |
| tree | nodes 208M, live_bytes 25.4G, per_body_byte 1.79 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 2 bench, 8 cores | 37.8 | 33.5 | 0.0 | 7.8 | 20.9 |
| 3 compact, 12 cores | 24.4 | 27.9 | 0.0 | 4.1 | 43.6 |
| 3 ingest, 12 cores | 28.0 | 35.3 | 0.0 | 2.3 | 34.3 |
| 3 query, 12 cores | 42.1 | 40.0 | 0.0 | 6.0 | 11.9 |
| 12 store, 24 cores | 3.1 | 31.5 | 0.9 | 4.4 | 60.1 |

The least time for the work of these 120.0 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 76 | 354 | 85.6 | 36.7 | 0.008 |
| compact | 234 | 259 | 62.8 | 17.9 | 0.012 |
| ingest | 285 | 89 | 76.1 | 19.6 | 0.00667 |
| query | 356 | 189 | 98.5 | 24.5 | 0.0764 |
| store | 463 | 490 | 41.5 | 8.45 | 6.71 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 44.4 | 16.2 | 148 | 18.1 | 75.7 | 8.91 | 512k | 3.56 | 662 | 94.9 | 21 |
| m12/old1 | 64.4 | 82.3 | 205 | 23.2 | 189 | 14.1 | 85.9k | 3.72 | 766 | 23.9 | 7.17 |
| m13/old1 | 42.9 | 12.3 | 151 | 18.6 | 67.9 | 7.98 | 798k | 3.37 | 596 | 139 | 35.2 |
| m14/old1 | 43.3 | 11 | 138 | 16.8 | 68 | 9.13 | 652k | 3.59 | 624 | 122 | 20.7 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| archiving | 297 | 0.936 | 1.94 | 2.08 | 0.159 | 25.3 | 28 |
| high_level | 26 | 5.4 | 11.1 | 11.1 | 0.56 | 42.5 | 25.3 |
| level_merge | 66 | 0.356 | 1.15 | 1.15 | 0.0124 | 0.215 | 0.0231 |
| log_merge | 272 | 1.35 | 4.53 | 5.95 | 0.934 | 94.2 | 107 |
| low_level | 49 | 3.19 | 9.55 | 9.55 | 1.35 | 74.2 | 62.9 |
| table_merge | 325 | 0.114 | 3.44 | 4.35 | 0.201 | 24.4 | 24.3 |

Paths, until a node's socket has taken their last byte.

| node | paths | median, s | p99 | of the slowest 1% | finished, s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| m15/old1 | 28.4k | 0.079 | 1.28 | 1.16k | 120 | 4.3 | 638 | 77.5 | 12.4 |
| m16/old1 | 50.8k | 0.042 | 0.775 | 116 | 120 | 7.83 | 605 | 139 | 37 |
| m17/old1 | 51.6k | 0.042 | 0.719 | 31 | 120 | 8.39 | 746 | 139 | 35.5 |

`rare`. Medians and p99s are the medians of each second's. From `reads` on, the figures are of all ingest nodes together, a second.

| seconds | nodes/s | acknowledgement median, s | p99 | longest | queries/s | their p99, s | reads | listings | parents from the store | takeovers | idle cores | stolen cores | most stolen from one, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 to 20 | 1.23M | 3.65 | 5.92 | 7.17 | 2.13k | 0.402 | 1.3k | 14.8 | 16.5 | 0.15 | 4.27 | 0.313 | 4.53 |
| 20 to 40 | 1.5M | 1.58 | 5.63 | 10.4 | 1.69k | 0.52 | 894 | 3.71 | 0 | 0.136 | 4.5 | 0.135 | 2.23 |
| 40 to 60 | 1.34M | 4.19 | 10 | 12.3 | 1.3k | 0.688 | 2.23k | 24.1 | 2.6 | 0.164 | 4 | 0.327 | 6.56 |
| 60 to 80 | 1.77M | 0.852 | 5.98 | 8.45 | 910 | 0.964 | 1.26k | 2.79 | 0 | 0 | 4.04 | 0.301 | 4.99 |
| 80 to 100 | 1.63M | 0.382 | 0.68 | 3.55 | 681 | 1.24 | 804 | 0.759 | 0 | 0 | 4.03 | 0.286 | 4.68 |
| 100 to 120 | 1.29M | 2.56 | 4.03 | 7.55 | 594 | 1.26 | 2.34k | 23.1 | 140 | 0.3 | 4.11 | 0.335 | 6.63 |
| 120 to 130 | 1.91M | 1.34 | 2.32 | 4 | 592 | 1.18 | 1.64k | 11.4 | 0 | 0 | 3.85 | 0.258 | 5.04 |
