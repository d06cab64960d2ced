
## load

merging or the levels had not caught up after 10 s

The generators' figures.

| row | figures |
| --- | --- |
| catching_up | seconds 10.4 |
| appends | seconds 77.6, nodes_per_s 160k, retries 0 |
| merge_lag_s | p50 10.1, max 16.3, end 11.9 |
| pack_lag_s | p50 12.1, max 18.3, end 14.9 |
| tree | nodes 12.4M, live_bytes 1.13G, per_body_byte 1.33 |

When the machines had finished.

| role | half, s | 90% | last | which was | its work to the mean | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bench | 85 | 88 | 88 | m104/rare | 0.00865 | 28.4 | 570 | 0.0275 | 0 |
| compact | 90 | 90 | 90 | m97/load | 0.787 | 41.5 | 628 | 2.74 | 1.22 |
| ingest | 78 | 79 | 79 | m95/load | 1 | 74.6 | 775 | 11.8 | 9.79 |
| store | 89 | 89 | 90 | m89/store1 | 0.392 | 78 | 676 | 0.61 | 1.18 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 2 bench, 8 cores | 1.5 | 2.6 | 0.0 | 2.7 | 93.1 |
| 3 compact, 12 cores | 2.1 | 4.2 | 0.0 | 3.5 | 90.1 |
| 3 ingest, 12 cores | 2.7 | 8.2 | 0.0 | 22.3 | 66.7 |
| 3 query, 12 cores | 0.5 | 2.6 | 0.0 | 4.9 | 92.0 |
| 12 store, 24 cores | 0.3 | 5.8 | 0.3 | 7.8 | 85.8 |

The least time for the work of these 77.6 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 7 | 0 | 3.21 | 0.478 | 0.0248 |
| compact | 11 | 16 | 4.92 | 0.697 | 0.123 |
| ingest | 43 | 21 | 8.51 | 1.9 | 0.113 |
| query | 0 | 0 | 2.41 | 0.00554 | 0.0496 |
| store | 17 | 37 | 4.74 | 0.417 | 1.03 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 21.7 | 11.9 | 51.9 | 0.382 | 10.8 | 7.73 | 53k | 60.9 | 702 | 14.2 | 9.2 |
| m95/load | 30.3 | 19.8 | 81.6 | 0.99 | 17.3 | 10.1 | 52.9k | 74.6 | 748 | 13.2 | 11.1 |
| m96/load | 19.6 | 9.44 | 35.3 | 0.0555 | 7.32 | 7.52 | 52.3k | 64.2 | 699 | 14.8 | 11.7 |
| m94/load | 15.1 | 6.18 | 37.6 | 0.0809 | 7.45 | 5.53 | 53.7k | 43.8 | 658 | 14.5 | 4.87 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| archiving | 5 | 0.164 | 0.419 | 0.419 | 0.000936 | 0.15 | 0.166 |
| high_level | 2 | 3.05 | 3.17 | 3.17 | 0.0287 | 3.82 | 1 |
| level_merge | 25 | 0.59 | 1.57 | 1.57 | 0.0475 | 1.62 | 0.235 |
| log_merge | 83 | 0.299 | 1.11 | 1.11 | 0.0444 | 2.77 | 9.03 |
| low_level | 19 | 0.865 | 2.24 | 2.24 | 0.165 | 6.49 | 6.23 |
| table_merge | 2 | 0.0152 | 0.018 | 0.018 | 2.85e-05 | 7.23e-06 | 5.03e-06 |

## rare

the writers ended up to 72.5 s behind schedule; ack_ms leaves out 962481 batches never sent

The generators' figures.

| row | figures |
| --- | --- |
| query_ms | p50 236, p99 5.88k, max 122k, count 186k |
| query_first_byte_ms | p50 201, p99 5.67k, max 122k, count 186k |
| query_rounds | p50 1, p99 12, max 38, count 186k |
| query_reads | p50 1, p99 281, max 498, count 186k |
| query_mean | depth 383k, reply_bytes 378k, store_bytes 440k, store_reads 30.5, retries 0.000807, dollars_per_thousand 0.0122 |
| query_slowest_percent | ms 7.63k, first_byte_ms 7.3k, rounds 9.82, reply_bytes 432k, store_bytes 3.22M |
| query_p99_by_quarter_ms | first 2.85k, second 8.19k, third 7.81k, fourth 5.38k |
| query_hot_ms | p50 52.9, p99 587, max 2.54k, count 74.4k |
| query_fresh_ms | p50 1.17k, p99 7.54k, max 122k, count 55.5k |
| query_unseen_ms | p50 416, p99 5.37k, max 14.7k, count 56k |
| queries | with_warmup 197k, per_s 258, reply_bytes_per_s 97.4M, waiting_for_checks_percent 0 |
| appends | nodes_per_s 1.38M, retries 59.1k, batches_held_back 9.61M |
| ack_ms | p50 11.9k, p99 71.1k, max 74.1k, count 10.6M |
| merge_lag_s | p50 12.6, max 59.4, end 30.5 |
| pack_lag_s | p50 28.9, max 210, end 117 |
| tree | nodes 1.02G, live_bytes 107G, per_body_byte 1.55 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 2 bench, 8 cores | 31.2 | 22.5 | 0.0 | 13.9 | 32.4 |
| 3 compact, 12 cores | 26.9 | 28.8 | 0.0 | 8.6 | 35.6 |
| 3 ingest, 12 cores | 29.1 | 22.7 | 0.0 | 20.8 | 27.4 |
| 3 query, 12 cores | 41.3 | 18.9 | 0.0 | 32.3 | 7.5 |
| 12 store, 24 cores | 3.6 | 35.0 | 1.3 | 16.0 | 44.1 |

The least time for the work of these 720.0 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 68 | 101 | 387 | 62.8 | 0.405 |
| compact | 215 | 380 | 401 | 157 | 0.285 |
| ingest | 251 | 81 | 373 | 104 | 0.453 |
| query | 103 | 123 | 434 | 50.8 | 1.03 |
| store | 611 | 445 | 278 | 63.3 | 71.2 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 46.3 | 19.3 | 154 | 26.4 | 79.4 | 11.4 | 461k | 28.6 | 691 | 83.8 | 36.9 |
| m94/load | 47.1 | 17.1 | 165 | 31.8 | 81.3 | 10.5 | 412k | 32.8 | 688 | 78.5 | 34.9 |
| m96/load | 45.6 | 24.3 | 150 | 23.8 | 81.6 | 12 | 579k | 24.3 | 667 | 99.6 | 44.3 |
| m95/load | 46.2 | 16.1 | 148 | 23.9 | 75.2 | 11.5 | 392k | 28.8 | 718 | 73.2 | 31.5 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| archiving | 1.28k | 1.58 | 5.75 | 9.69 | 0.162 | 22.7 | 25.4 |
| high_level | 171 | 9.61 | 123 | 155 | 0.521 | 89.3 | 11.4 |
| level_merge | 156 | 2.09 | 16.3 | 67 | 0.0151 | 0.677 | 0.0194 |
| log_merge | 1.23k | 2.13 | 8.88 | 13.5 | 0.896 | 86.2 | 97.9 |
| low_level | 259 | 10.2 | 24.3 | 26.2 | 1.47 | 138 | 52.6 |
| table_merge | 1.49k | 0.138 | 24.9 | 44.4 | 0.373 | 42 | 40.8 |

Paths, until a node's socket has taken their last byte.

| node | paths | median, s | p99 | of the slowest 1% | finished, s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| m102/load | 26.8k | 0.442 | 8.69 | 1.81k | 720 | 58.2 | 797 | 15.8 | 27.6 |
| m100/load | 70.5k | 0.152 | 4.14 | 38 | 720 | 9.98 | 685 | 38.3 | 13.7 |
| m101/load | 88.4k | 0.133 | 3.33 | 11 | 720 | 35.8 | 712 | 49.2 | 20.5 |
