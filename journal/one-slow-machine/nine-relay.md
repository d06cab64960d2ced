
## load

merging or the levels had not caught up after 10 s

The generators' figures.

| row | figures |
| --- | --- |
| catching_up | seconds 10.4 |
| appends | seconds 33, nodes_per_s 367k, retries 0 |
| merge_lag_s | p50 5.79, max 8.59, end 0 |
| pack_lag_s | p50 9.04, max 12.6, end 10.8 |
| tree | nodes 12.1M, live_bytes 1.68G, per_body_byte 2.03 |

When the machines had finished.

| role | half, s | 90% | last | which was | its work to the mean | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bench | 44 | 44 | 44 | m21/n2relay | 3.96 | 71.7 | 607 | 14.8 | 12.7 |
| compact | 46 | 46 | 46 | m20/n2relay | 1.52 | 3.21 | 609 | 12.6 | 6.28 |
| ingest | 46 | 46 | 46 | m14/n2relay | 0.997 | 5.25 | 525 | 24.4 | 11.2 |
| store | 45 | 46 | 46 | m5/n2relay | 1.35 | 18 | 624 | 1.73 | 2.43 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 4 bench, 16 cores | 2.0 | 3.8 | 0.0 | 7.6 | 86.6 |
| 3 compact, 12 cores | 4.8 | 6.0 | 0.0 | 3.2 | 86.0 |
| 3 ingest, 12 cores | 6.3 | 11.6 | 0.0 | 2.1 | 80.1 |
| 3 query, 12 cores | 0.2 | 3.9 | 0.0 | 5.0 | 90.8 |
| 12 store, 24 cores | 0.6 | 9.0 | 0.4 | 2.5 | 87.6 |

The least time for the work of these 33.0 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 19 | 0 | 1.92 | 0.271 | 0.008 |
| compact | 23 | 17 | 3.55 | 0.432 | 0.00133 |
| ingest | 90 | 43 | 5.88 | 1.7 | 0.00267 |
| query | 0 | 0 | 1.38 | 0.00121 | 0 |
| store | 18 | 89 | 3.16 | 0.42 | 0.447 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 21.1 | 5.62 | 19.7 | 0.0622 | 3.83 | 2.64 | 118k | 10.5 | 574 | 29.9 | 15.2 |
| m12/n2relay | 21.3 | 5.24 | 23.3 | 0.0281 | 4.28 | 3.37 | 118k | 23.7 | 553 | 29 | 23.9 |
| m14/n2relay | 24.3 | 5.56 | 18 | 0.158 | 3.5 | 2.72 | 120k | 5.68 | 560 | 30.5 | 14.2 |
| m13/n2relay | 17.9 | 6.05 | 17.8 | 0.00487 | 3.7 | 1.83 | 117k | 2.21 | 608 | 30.3 | 7.34 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| level_merge | 10 | 0.0267 | 0.606 | 0.606 | 0.0372 | 1.25 | 0.931 |
| log_merge | 53 | 0.187 | 0.456 | 0.456 | 0.0875 | 1.99 | 20.1 |
| low_level | 8 | 1.41 | 2.25 | 2.25 | 0.574 | 13.2 | 19.3 |

## rare

the writers ended up to 20.75 s behind schedule; ack_ms leaves out 204363 batches never sent

The generators' figures.

| row | figures |
| --- | --- |
| query_ms | p50 116, p99 712, max 2.6k, count 46.4k |
| query_first_byte_ms | p50 97.3, p99 686, max 1.51k, count 46.4k |
| query_rounds | p50 0, p99 5, max 7, count 46.4k |
| query_reads | p50 0, p99 27, max 71, count 46.4k |
| query_mean | depth 385k, reply_bytes 414k, store_bytes 87.3k, store_reads 4, retries 0, dollars_per_thousand 0.0016 |
| query_slowest_percent | ms 801, first_byte_ms 731, rounds 2.74, reply_bytes 438k, store_bytes 398k |
| query_p99_by_quarter_ms | first 520, second 632, third 712, fourth 816 |
| query_hot_ms | p50 30.6, p99 204, max 944, count 18.6k |
| query_fresh_ms | p50 352, p99 784, max 2.6k, count 13.9k |
| query_unseen_ms | p50 179, p99 703, max 1.11k, count 13.9k |
| queries | with_warmup 59.5k, per_s 1.03k, reply_bytes_per_s 425M, waiting_for_checks_percent 0 |
| appends | nodes_per_s 1.17M, retries 0, batches_held_back 564k |
| ack_ms | p50 8.1k, p99 16.9k, max 21.2k, count 564k |
| ack_since_sent_ms | p50 276, p99 944, max 1.22k, count 564k |
| ack_p99_by_quarter_ms | first 11.9k, second 16.3k, third 17.9k, fourth 11k |
| merge_lag_s | p50 5.23, max 7.85, end 5.91 |
| pack_lag_s | p50 11.8, max 20, end 12.1 |
| tree | nodes 75.1M, live_bytes 11.7G, per_body_byte 2.28 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 4 bench, 16 cores | 17.3 | 29.4 | 0.0 | 14.9 | 38.4 |
| 3 compact, 12 cores | 31.2 | 24.8 | 0.0 | 6.4 | 37.6 |
| 3 ingest, 12 cores | 47.1 | 30.1 | 0.0 | 5.0 | 17.8 |
| 3 query, 12 cores | 43.5 | 32.0 | 0.0 | 13.0 | 11.6 |
| 12 store, 24 cores | 3.1 | 34.6 | 1.5 | 5.7 | 55.0 |

The least time for the work of these 45.0 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 65 | 427 | 21 | 8.28 | 0.00399 |
| compact | 214 | 236 | 25.2 | 6.11 | 0.00292 |
| ingest | 442 | 120 | 34.7 | 11.4 | 0.00133 |
| query | 429 | 112 | 34 | 11.1 | 0.00667 |
| store | 364 | 574 | 17 | 3.71 | 3.69 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 31.4 | 20.6 | 81.5 | 8 | 55.3 | 8.56 | 386k | 5.9 | 596 | 147 | 39 |
| m14/n2relay | 36.7 | 39 | 101 | 10.2 | 75.8 | 9.15 | 386k | 8.63 | 591 | 136 | 52.4 |
| m13/n2relay | 30.4 | 19.5 | 78.2 | 7.86 | 52.2 | 8.51 | 385k | 6.36 | 641 | 153 | 41 |
| m12/n2relay | 28.1 | 7.04 | 68.9 | 6.35 | 41.7 | 8.13 | 386k | 2.71 | 555 | 153 | 23.6 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| archiving | 121 | 0.735 | 1.38 | 1.41 | 0.138 | 19.5 | 21.4 |
| high_level | 9 | 5.15 | 6.25 | 6.25 | 0.639 | 34.5 | 27.1 |
| level_merge | 2 | 0.108 | 0.191 | 0.191 | 0.000158 | 0.00326 | 0.00325 |
| log_merge | 103 | 1.24 | 2.73 | 2.75 | 0.993 | 94.6 | 94 |
| low_level | 19 | 3.7 | 6.37 | 6.37 | 2.06 | 72.3 | 54.1 |
| table_merge | 138 | 0.104 | 1.96 | 2.15 | 0.134 | 12.7 | 12.8 |

Paths, until a node's socket has taken their last byte.

| node | paths | median, s | p99 | of the slowest 1% | finished, s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| m16/n2relay | 21.3k | 0.048 | 0.634 | 159 | 45 | 8.66 | 664 | 199 | 66.1 |
| m15/n2relay | 8.91k | 0.062 | 0.7 | 156 | 45 | 25.3 | 783 | 82 | 24.3 |
| m17/n2relay | 15.9k | 0.052 | 0.649 | 152 | 45 | 10.2 | 770 | 149 | 48.7 |

`rare`. Medians and p99s are the medians of each second's. From `reads` on, the figures are of all ingest nodes together, a second.

| seconds | nodes/s | acknowledgement median, s | p99 | longest | queries/s | their p99, s | reads | listings | parents from the store | takeovers | idle cores | stolen cores | most stolen from one, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 to 20 | 1.08M | 4.42 | 7.07 | 14.1 | 1.33k | 0.502 | 3.23k | 0.827 | 0 | 0 | 1.92 | 0.619 | 7.75 |
| 20 to 40 | 1.16M | 9.98 | 16.2 | 21.2 | 1.04k | 0.636 | 3.32k | 0.6 | 0.00888 | 0 | 1.96 | 0.616 | 8.72 |
| 40 to 55 | 1.19M | 7.62 | 8.19 | 15.4 | 790 | 0.8 | 3.2k | 0.31 | 1.15 | 0 | 2.57 | 0.543 | 8.49 |
