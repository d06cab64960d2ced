
## load

merging or the levels had not caught up after 10 s

The generators' figures.

| row | figures |
| --- | --- |
| catching_up | seconds 10.4 |
| appends | seconds 38.1, nodes_per_s 327k, retries 0 |
| merge_lag_s | p50 7.67, max 10.5, end 0 |
| pack_lag_s | p50 10.7, max 14.5, end 10.7 |
| tree | nodes 12.4M, live_bytes 1.33G, per_body_byte 1.56 |

When the machines had finished.

| role | half, s | 90% | last | which was | its work to the mean | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bench | 49 | 49 | 49 | m103/rare12 | 1.99 | 40.6 | 711 | 11.3 | 2.49 |
| compact | 48 | 51 | 51 | m97/more | 0.724 | 54.5 | 660 | 3.13 | 2.51 |
| ingest | 51 | 51 | 51 | m96/more | 0.985 | 55 | 673 | 24.3 | 12.4 |
| store | 45 | 51 | 51 | m83/store | 1.61 | 46.4 | 720 | 2.36 | 3.3 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 2 bench, 8 cores | 3.1 | 4.2 | 0.0 | 4.7 | 88.1 |
| 3 compact, 12 cores | 2.7 | 5.0 | 0.0 | 4.9 | 87.4 |
| 3 ingest, 12 cores | 4.9 | 10.7 | 0.0 | 10.1 | 74.3 |
| 3 query, 12 cores | 0.2 | 2.6 | 0.0 | 6.7 | 90.5 |
| 12 store, 24 cores | 0.4 | 6.3 | 0.3 | 4.4 | 88.6 |

The least time for the work of these 38.1 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 14 | 0 | 2.77 | 0.467 | 0.00295 |
| compact | 13 | 16 | 2.95 | 0.361 | 0.00701 |
| ingest | 89 | 43 | 5.94 | 1.95 | 0.00402 |
| query | 0 | 0 | 1.07 | 0.0012 | 0.004 |
| store | 17 | 70 | 2.53 | 0.386 | 0.49 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 13 | 7.05 | 26.5 | 0.0378 | 5.15 | 2.49 | 107k | 35.5 | 675 | 29.7 | 10.3 |
| m96/more | 15.9 | 8.87 | 27.4 | 0.0463 | 5.64 | 2.47 | 107k | 54.9 | 674 | 30.3 | 15.4 |
| m94/more | 11.2 | 6.24 | 28.1 | 0.0278 | 4.85 | 3.68 | 105k | 27 | 683 | 28.9 | 8.3 |
| m95/more | 11.7 | 6.04 | 24.1 | 0.0386 | 4.95 | 1.44 | 110k | 24.6 | 668 | 29.8 | 7.06 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| level_merge | 10 | 0.651 | 1.31 | 1.31 | 0.0849 | 3.09 | 0.454 |
| log_merge | 53 | 0.205 | 0.514 | 0.514 | 0.0801 | 0.105 | 17.7 |
| low_level | 9 | 1.11 | 2.05 | 2.05 | 0.301 | 11.8 | 11.4 |

## rare

the writers ended up to 1.5 s behind schedule; ack_ms leaves out 2728 batches never sent

The generators' figures.

| row | figures |
| --- | --- |
| query_ms | p50 130, p99 2.81k, max 67.5k, count 437k |
| query_first_byte_ms | p50 102, p99 2.73k, max 67.5k, count 437k |
| query_rounds | p50 0, p99 7, max 141, count 437k |
| query_reads | p50 0, p99 89, max 1.82k, count 437k |
| query_mean | depth 384k, reply_bytes 359k, store_bytes 226k, store_reads 10.7, retries 0.000401, dollars_per_thousand 0.00427 |
| query_slowest_percent | ms 3.65k, first_byte_ms 3.56k, rounds 5.83, reply_bytes 390k, store_bytes 1.47M |
| query_p99_by_quarter_ms | first 1.94k, second 3.87k, third 2.91k, fourth 2.69k |
| query_hot_ms | p50 34.7, p99 336, max 2.15k, count 174k |
| query_fresh_ms | p50 531, p99 3.73k, max 67.5k, count 131k |
| query_unseen_ms | p50 208, p99 2.37k, max 7.59k, count 131k |
| queries | with_warmup 449k, per_s 606, reply_bytes_per_s 218M, waiting_for_checks_percent 0 |
| appends | nodes_per_s 1.5M, retries 825, batches_held_back 5.26M |
| ack_ms | p50 543, p99 4.62k, max 8.19k, count 11.5M |
| merge_lag_s | p50 11.6, max 32.5, end 6.29 |
| pack_lag_s | p50 31.6, max 86.6, end 22.3 |
| tree | nodes 1.11G, live_bytes 135G, per_body_byte 1.79 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 2 bench, 8 cores | 33.9 | 32.0 | 0.0 | 11.3 | 22.9 |
| 3 compact, 12 cores | 32.6 | 27.5 | 0.0 | 6.8 | 33.0 |
| 3 ingest, 12 cores | 38.5 | 27.4 | 0.0 | 12.9 | 21.2 |
| 3 query, 12 cores | 42.4 | 21.3 | 0.0 | 26.9 | 9.4 |
| 12 store, 24 cores | 3.5 | 33.9 | 1.6 | 14.2 | 46.8 |

The least time for the work of these 720.0 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 77 | 224 | 474 | 139 | 0.0985 |
| compact | 252 | 308 | 433 | 128 | 0.0907 |
| ingest | 298 | 85 | 474 | 123 | 0.0827 |
| query | 224 | 153 | 459 | 92.7 | 0.239 |
| store | 533 | 520 | 269 | 55.1 | 71.8 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 49.6 | 19.8 | 138 | 16.9 | 83.5 | 12.2 | 500k | 16.4 | 691 | 99.2 | 25.7 |
| m95/more | 50.7 | 27.4 | 150 | 17.3 | 96.1 | 11.6 | 577k | 7.91 | 707 | 110 | 27.7 |
| m94/more | 50.3 | 18.7 | 145 | 18.8 | 83.7 | 10.8 | 464k | 16.9 | 702 | 101 | 26.3 |
| m96/more | 47.8 | 13.6 | 121 | 14.9 | 71.2 | 13.9 | 460k | 24.5 | 665 | 87 | 23.3 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| archiving | 1.5k | 1.24 | 6.99 | 20.9 | 0.182 | 25 | 27.9 |
| high_level | 232 | 9.97 | 102 | 136 | 1.02 | 80 | 44.6 |
| level_merge | 270 | 0.385 | 10.2 | 14.8 | 0.041 | 4.34 | 0.0624 |
| log_merge | 1.47k | 1.7 | 9.75 | 14.3 | 1.2 | 71.1 | 107 |
| low_level | 185 | 9.07 | 25.7 | 26.6 | 1.79 | 80.8 | 67.5 |
| table_merge | 1.74k | 0.13 | 18 | 38.1 | 0.379 | 43.4 | 41.8 |

Paths, until a node's socket has taken their last byte.

| node | paths | median, s | p99 | of the slowest 1% | finished, s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| m102/more | 45.3k | 0.234 | 4.45 | 4.33k | 720 | 57.2 | 786 | 23.4 | 25 |
| m100/more | 197k | 0.04 | 1.04 | 20 | 720 | 7.54 | 652 | 101 | 33.4 |
| m101/more | 195k | 0.05 | 0.966 | 14 | 720 | 22.5 | 702 | 99.6 | 26.5 |
