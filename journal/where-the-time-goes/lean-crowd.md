
## rare

the writers ended up to 10 s behind schedule; ack_ms leaves out 129123 batches never sent

The generators' figures.

| row | figures |
| --- | --- |
| query_ms | p50 271, p99 903, max 5.25k, count 111k |
| query_first_byte_ms | p50 265, p99 896, max 5.25k, count 111k |
| query_rounds | p50 0, p99 6, max 25, count 111k |
| query_reads | p50 0, p99 49, max 285, count 111k |
| query_mean | depth 376k, reply_bytes 312k, store_bytes 62.2k, store_reads 6.59, retries 0, dollars_per_thousand 0.00263 |
| query_slowest_percent | ms 1.11k, first_byte_ms 1.1k, rounds 5.25, reply_bytes 311k, store_bytes 293k |
| query_p99_by_quarter_ms | first 984, second 904, third 864, fourth 824 |
| query_hot_ms | p50 27.7, p99 243, max 687, count 43.8k |
| query_fresh_ms | p50 382, p99 869, max 5.25k, count 33.4k |
| query_unseen_ms | p50 457, p99 1.01k, max 1.58k, count 33.8k |
| queries | with_warmup 141k, per_s 7.27k, reply_bytes_per_s 2.27G, waiting_for_checks_percent 0 |
| appends | nodes_per_s 744k, retries 1.42k, batches_held_back 89.8k |
| ack_ms | p50 6.28k, p99 10.1k, max 11.7k, count 126k |
| merge_lag_s | p50 12.3, max 13.9, end 13.5 |
| pack_lag_s | p50 17.7, max 29.3, end 15.1 |
| tree | nodes 15.4G, live_bytes 1.4T, per_body_byte 1.33 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 12 bench, 42 cores | 13.4 | 31.5 | 0.0 | 5.4 | 49.7 |
| 6 compact, 18 cores | 6.9 | 10.6 | 0.0 | 7.9 | 74.7 |
| 6 ingest, 24 cores | 21.7 | 18.8 | 0.0 | 16.4 | 43.0 |
| 12 query, 48 cores | 42.5 | 33.5 | 0.0 | 14.2 | 9.8 |
| 56 store, 112 cores | 3.2 | 20.3 | 0.7 | 10.7 | 65.1 |

The least time for the work of these 15.0 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 49 | 2286 | 6.73 | 4.93 | 0 |
| compact | 36 | 70 | 2.62 | 0.301 | 0.00133 |
| ingest | 229 | 68 | 6.08 | 0.988 | 0.000667 |
| query | 2308 | 510 | 11.4 | 4.98 | 0.000333 |
| store | 532 | 234 | 3.53 | 0.246 | 1.01 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 61.4 | 8.79 | 99 | 6.84 | 72.7 | 14.6 | 127k | 28.9 | 577 | 38.2 | 10 |
| m61/load | 71.5 | 22.7 | 140 | 9.58 | 130 | 11.7 | 126k | 59.4 | 550 | 35.5 | 37.4 |
| m60/load | 56.3 | 8.23 | 97.4 | 7.97 | 67.7 | 12.9 | 173k | 19.3 | 590 | 55.1 | 9.73 |
| m59/load | 54.5 | 8.25 | 97.8 | 7.96 | 69.7 | 9.62 | 227k | 8.03 | 574 | 67.1 | 10.3 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| archiving | 32 | 0.471 | 0.916 | 0.916 | 0.0812 | 10.3 | 11.3 |
| high_level | 20 | 0.781 | 3.92 | 3.92 | 0.136 | 9.66 | 3.59 |
| level_merge | 16 | 0.116 | 0.514 | 0.514 | 0.0362 | 1.12 | 1.07 |
| log_merge | 74 | 0.751 | 1.82 | 1.82 | 0.575 | 9.15 | 51.4 |
| low_level | 6 | 0.481 | 0.929 | 0.929 | 0.148 | 24.9 | 1.63 |
| table_merge | 46 | 0.0914 | 1.13 | 1.13 | 0.112 | 10.6 | 9.37 |

Paths, until a node's socket has taken their last byte.

| node | paths | median, s | p99 | of the slowest 1% | finished, s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| m62/again | 6.52k | 0.324 | 1.04 | 249 | 15 | 23.7 | 656 | 138 | 42.7 |
| m66/again | 7.23k | 0.329 | 0.974 | 208 | 15 | 12.2 | 831 | 154 | 36 |
| m67/again | 7.99k | 0.256 | 0.963 | 158 | 15 | 31.7 | 562 | 169 | 48.2 |
| m72/again | 7.93k | 0.302 | 0.932 | 155 | 15 | 9.55 | 612 | 169 | 21.1 |
| m68/again | 8.59k | 0.271 | 0.868 | 94 | 15 | 11.5 | 590 | 182 | 38.3 |
| m64/again | 9.14k | 0.233 | 0.818 | 63 | 15 | 23 | 568 | 194 | 51 |
| m70/again | 9.3k | 0.246 | 0.811 | 58 | 15 | 12.4 | 598 | 196 | 34.9 |
| m69/again | 10.2k | 0.213 | 0.752 | 32 | 15 | 9.63 | 548 | 216 | 42.4 |
| m65/again | 10.3k | 0.213 | 0.713 | 26 | 15 | 12.5 | 591 | 217 | 49.6 |
| m73/again | 10.2k | 0.203 | 0.711 | 20 | 15 | 20.5 | 573 | 215 | 37.4 |
| m63/again | 11k | 0.202 | 0.708 | 18 | 15 | 10.9 | 525 | 232 | 52.4 |
| m71/again | 10.8k | 0.204 | 0.703 | 12 | 15 | 10.1 | 549 | 227 | 16.3 |
