
## rare

the writers ended up to 4.5 s behind schedule; ack_ms leaves out 32207 batches never sent

The generators' figures.

| row | figures |
| --- | --- |
| query_ms | p50 70.4, p99 310, max 1.42k, count 35.5k |
| query_first_byte_ms | p50 67.3, p99 306, max 1.42k, count 35.5k |
| query_rounds | p50 1, p99 6, max 18, count 35.5k |
| query_reads | p50 2, p99 61, max 159, count 35.5k |
| query_mean | depth 376k, reply_bytes 312k, store_bytes 75.8k, store_reads 10.1, retries 0, dollars_per_thousand 0.00405 |
| query_slowest_percent | ms 397, first_byte_ms 393, rounds 5.9, reply_bytes 311k, store_bytes 364k |
| query_p99_by_quarter_ms | first 368, second 292, third 288, fourth 296 |
| query_hot_ms | p50 7.62, p99 33.2, max 159, count 14.1k |
| query_fresh_ms | p50 106, p99 281, max 1.42k, count 10.6k |
| query_unseen_ms | p50 157, p99 350, max 594, count 10.8k |
| queries | with_warmup 44.3k, per_s 2.35k, reply_bytes_per_s 735M, waiting_for_checks_percent 0 |
| appends | nodes_per_s 1.25M, retries 802, batches_held_back 115k |
| ack_ms | p50 2.91k, p99 5.13k, max 7.34k, count 208k |
| merge_lag_s | p50 14.2, max 19.5, end 14.9 |
| pack_lag_s | p50 19.7, max 24.9, end 24.9 |
| tree | nodes 15.3G, live_bytes 1.39T, per_body_byte 1.33 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 12 bench, 42 cores | 10.5 | 18.5 | 0.0 | 10.6 | 60.4 |
| 6 compact, 18 cores | 10.0 | 13.4 | 0.0 | 9.3 | 67.4 |
| 6 ingest, 24 cores | 25.0 | 23.4 | 0.0 | 15.7 | 35.9 |
| 12 query, 48 cores | 23.3 | 23.8 | 0.0 | 12.0 | 40.9 |
| 56 store, 113 cores | 2.5 | 16.9 | 0.8 | 10.1 | 69.7 |

The least time for the work of these 15.0 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 71 | 741 | 4.36 | 1.6 | 0.000333 |
| compact | 90 | 125 | 3.5 | 0.538 | 0 |
| ingest | 318 | 101 | 7.26 | 1.37 | 0 |
| query | 751 | 225 | 7.07 | 1.62 | 0.00167 |
| store | 317 | 351 | 2.91 | 0.162 | 0.813 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 54.1 | 9.24 | 97.1 | 8.28 | 68.5 | 12.4 | 218k | 28.9 | 570 | 53 | 8.27 |
| m61/load | 58.9 | 15.1 | 118 | 9.85 | 94.1 | 10.9 | 214k | 41.1 | 595 | 44.5 | 17.2 |
| m59/load | 52.9 | 11.8 | 103 | 11.9 | 74.5 | 8.33 | 377k | 6.44 | 529 | 91 | 14 |
| m56/load | 50.3 | 8.44 | 96 | 7.01 | 63.8 | 11.5 | 326k | 4.67 | 577 | 86.5 | 8.17 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| archiving | 54 | 0.514 | 0.879 | 0.879 | 0.164 | 20 | 21.8 |
| high_level | 17 | 0.588 | 1.86 | 1.86 | 0.111 | 5.33 | 4.92 |
| level_merge | 7 | 0.0935 | 0.231 | 0.231 | 0.000991 | 0.00498 | 0.00468 |
| log_merge | 88 | 0.874 | 3.15 | 3.15 | 0.978 | 32.4 | 83.2 |
| low_level | 6 | 0.554 | 2.36 | 2.36 | 0.161 | 32.2 | 0.645 |
| table_merge | 66 | 0.103 | 1.2 | 1.2 | 0.318 | 30.9 | 31.8 |

Paths, until a node's socket has taken their last byte.

| node | paths | median, s | p99 | of the slowest 1% | finished, s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| m66/again | 3.8k | 0.071 | 0.321 | 61 | 15 | 13.6 | 799 | 80.6 | 1.69 |
| m67/again | 3.34k | 0.065 | 0.317 | 46 | 15 | 29.5 | 557 | 71.1 | 1.33 |
| m73/again | 2.69k | 0.066 | 0.312 | 37 | 15 | 41.2 | 586 | 57.1 | 1.29 |
| m64/again | 4.74k | 0.05 | 0.287 | 36 | 15 | 10.6 | 538 | 100 | 2 |
| m63/again | 4.53k | 0.053 | 0.282 | 34 | 15 | 10.8 | 547 | 96.2 | 1.33 |
| m62/again | 1.93k | 0.075 | 0.322 | 29 | 15 | 21.8 | 649 | 41.5 | 0.867 |
| m65/again | 4.62k | 0.052 | 0.281 | 24 | 15 | 11.1 | 604 | 98.1 | 1.2 |
| m71/again | 1.98k | 0.069 | 0.305 | 22 | 15 | 39.3 | 560 | 42.1 | 0.933 |
| m69/again | 2.03k | 0.07 | 0.296 | 18 | 15 | 31.3 | 576 | 43.8 | 1.2 |
| m70/again | 2.18k | 0.066 | 0.29 | 18 | 15 | 5.19 | 561 | 46.6 | 1.2 |
| m72/again | 1.09k | 0.099 | 0.33 | 18 | 15 | 15.1 | 639 | 23.7 | 0.2 |
| m68/again | 2.35k | 0.055 | 0.273 | 14 | 15 | 2.78 | 565 | 49.8 | 0.6 |
