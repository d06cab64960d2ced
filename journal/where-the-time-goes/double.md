
## mixed

the writers ended up to 8 s behind schedule; ack_ms leaves out 105989 batches never sent

The generators' figures.

| row | figures |
| --- | --- |
| query_ms | p50 320, p99 926, max 1.78k, count 8.81k |
| query_first_byte_ms | p50 85.1, p99 313, max 496, count 8.81k |
| query_rounds | p50 1, p99 6, max 9, count 8.81k |
| query_reads | p50 8, p99 95, max 310, count 8.81k |
| query_mean | depth 376k, reply_bytes 9.03M, store_bytes 307k, store_reads 17.3, retries 0, dollars_per_thousand 0.00691 |
| query_slowest_percent | ms 1.11k, first_byte_ms 170, rounds 2.61, reply_bytes 15.4M, store_bytes 841k |
| query_p99_by_quarter_ms | first 936, second 1.02k, third 880, fourth 864 |
| query_hot_ms | p50 216, p99 784, max 1.35k, count 3.49k |
| query_fresh_ms | p50 352, p99 992, max 1.78k, count 2.61k |
| query_unseen_ms | p50 396, p99 990, max 1.48k, count 2.71k |
| query_rare_ms | p50 263, p99 644, max 1.13k, count 5.62k |
| query_common_ms | p50 411, p99 936, max 1.51k, count 2.29k |
| query_all_ms | p50 560, p99 1.26k, max 1.78k, count 907 |
| queries | with_warmup 11.2k, per_s 574, reply_bytes_per_s 5.16G, waiting_for_checks_percent 0 |
| appends | nodes_per_s 1.94M, retries 554, batches_held_back 123k |
| ack_ms | p50 5.52k, p99 8.55k, max 9.91k, count 163k |
| merge_lag_s | p50 13.1, max 17.6, end 14.1 |
| pack_lag_s | p50 21.1, max 26.2, end 16.7 |
| tree | nodes 15.5G, live_bytes 1.4T, per_body_byte 1.33 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 12 bench, 41 cores | 15.6 | 44.0 | 0.0 | 6.5 | 33.9 |
| 6 compact, 18 cores | 10.7 | 13.6 | 0.0 | 2.6 | 73.2 |
| 6 ingest, 24 cores | 21.4 | 19.9 | 0.0 | 19.3 | 39.4 |
| 12 query, 48 cores | 14.3 | 32.7 | 0.0 | 8.7 | 44.2 |
| 56 store, 113 cores | 1.7 | 13.1 | 0.6 | 5.9 | 78.6 |

The least time for the work of these 15.0 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 100 | 5166 | 8.93 | 11.1 | 0 |
| compact | 134 | 170 | 3.64 | 0.732 | 0.000667 |
| ingest | 369 | 120 | 6.2 | 1.59 | 0.000667 |
| query | 5206 | 214 | 7.06 | 11.2 | 0.000333 |
| store | 360 | 466 | 2.23 | 0.215 | 0.634 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 56.3 | 9.56 | 110 | 12.6 | 71.7 | 11.6 | 324k | 35.1 | 561 | 61.5 | 19.2 |
| m59/load | 49.6 | 15.2 | 145 | 27.4 | 94.4 | 6.73 | 726k | 3.84 | 517 | 146 | 67.7 |
| m56/load | 60 | 9.86 | 110 | 11.4 | 70.1 | 11.5 | 312k | 38.8 | 592 | 56.9 | 18.8 |
| m60/load | 55.9 | 10 | 101 | 7.44 | 74.4 | 9.59 | 308k | 28.9 | 621 | 53.1 | 8.82 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| archiving | 56 | 0.319 | 1.33 | 1.33 | 0.101 | 13.3 | 14.6 |
| high_level | 23 | 0.497 | 2 | 2 | 0.0863 | 6.17 | 2.65 |
| level_merge | 14 | 0.103 | 0.22 | 0.22 | 0.00585 | 0.129 | 0.127 |
| log_merge | 79 | 0.784 | 3.26 | 3.26 | 0.998 | 83.2 | 108 |
| low_level | 8 | 0.935 | 1.4 | 1.4 | 0.166 | 24.5 | 0.859 |
| run_merge | 8 | 0.73 | 0.833 | 0.833 | 0.0716 | 24.7 | 25.3 |
| table_merge | 67 | 0.102 | 0.997 | 0.997 | 0.0832 | 8.79 | 7.99 |

Paths, until a node's socket has taken their last byte.

| node | paths | median, s | p99 | of the slowest 1% | finished, s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| m66/third | 841 | 0.277 | 0.964 | 24 | 15 | 3.14 | 760 | 527 | 203 |
| m64/third | 894 | 0.235 | 0.896 | 21 | 15 | 18.5 | 540 | 555 | 252 |
| m63/third | 954 | 0.221 | 0.857 | 15 | 15 | 9.15 | 556 | 581 | 152 |
| m67/third | 908 | 0.208 | 0.775 | 10 | 15 | 4.3 | 523 | 551 | 81.8 |
| m65/third | 972 | 0.22 | 0.717 | 7 | 15 | 21.7 | 670 | 584 | 226 |
| m69/third | 586 | 0.188 | 0.692 | 3 | 15 | 11.7 | 626 | 347 | 32.6 |
| m72/third | 557 | 0.203 | 0.665 | 3 | 15 | 27.3 | 652 | 340 | 30.3 |
| m71/third | 610 | 0.181 | 0.597 | 2 | 15 | 5.26 | 554 | 359 | 37.6 |
| m70/third | 548 | 0.21 | 0.625 | 1 | 15 | 32.3 | 624 | 331 | 27.6 |
| m62/third | 566 | 0.206 | 0.613 | 0 | 15 | 9.56 | 731 | 330 | 28.8 |
| m68/third | 576 | 0.2 | 0.628 | 0 | 15 | 4.28 | 541 | 358 | 35.5 |
| m73/third | 581 | 0.194 | 0.626 | 0 | 14.9 | 34.6 | 590 | 343 | 27.8 |
