
## mixed

The generators' figures.

| row | figures |
| --- | --- |
| query_ms | p50 1.73k, p99 7.62k, max 20.4k, count 8.29k |
| query_first_byte_ms | p50 157, p99 1.02k, max 2.22k, count 8.29k |
| query_rounds | p50 1, p99 6, max 9, count 8.29k |
| query_reads | p50 7, p99 89, max 509, count 8.29k |
| query_mean | depth 376k, reply_bytes 9.08M, store_bytes 306k, store_reads 16.4, retries 0, dollars_per_thousand 0.00655 |
| query_slowest_percent | ms 9.48k, first_byte_ms 655, rounds 2.92, reply_bytes 14.2M, store_bytes 868k |
| query_p99_by_quarter_ms | first 7.74k, second 7.62k, third 6.02k, fourth 4.48k |
| query_hot_ms | p50 1.55k, p99 6.66k, max 10.2k, count 3.21k |
| query_fresh_ms | p50 1.83k, p99 7.1k, max 13.4k, count 2.46k |
| query_unseen_ms | p50 1.87k, p99 8.5k, max 20.4k, count 2.62k |
| query_rare_ms | p50 1.43k, p99 5.41k, max 12.9k, count 5.23k |
| query_common_ms | p50 2.3k, p99 7.76k, max 16.4k, count 2.17k |
| query_all_ms | p50 3.13k, p99 10k, max 20.4k, count 883 |
| queries | with_warmup 10.1k, per_s 486, reply_bytes_per_s 4.35G, waiting_for_checks_percent 0 |
| appends | nodes_per_s 1.51M, retries 0, batches_held_back 10.9k |
| ack_ms | p50 290, p99 929, max 1.67k, count 245k |
| merge_lag_s | p50 13.6, max 21.5, end 15.1 |
| pack_lag_s | p50 21.6, max 28.3, end 25.4 |
| tree | nodes 15.4G, live_bytes 1.39T, per_body_byte 1.33 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 12 bench, 42 cores | 17.3 | 39.4 | 0.0 | 16.8 | 26.6 |
| 6 compact, 18 cores | 10.7 | 14.2 | 0.0 | 11.3 | 63.7 |
| 6 ingest, 24 cores | 21.8 | 20.3 | 0.0 | 18.8 | 39.2 |
| 12 query, 48 cores | 12.8 | 32.3 | 0.0 | 14.1 | 40.7 |
| 56 store, 114 cores | 1.6 | 12.1 | 0.7 | 8.2 | 77.4 |

The least time for the work of these 15.0 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 85 | 4348 | 8.5 | 9.37 | 0.000111 |
| compact | 110 | 161 | 3.75 | 0.694 | 0.00133 |
| ingest | 316 | 97 | 6.31 | 1.36 | 0 |
| query | 4816 | 170 | 6.77 | 10.4 | 0.001 |
| store | 305 | 383 | 2.05 | 0.177 | 0.703 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 46.2 | 9.17 | 98.4 | 8.86 | 72.7 | 10.2 | 256k | 34.1 | 581 | 52.7 | 8.47 |
| m61/load | 47.9 | 11.7 | 111 | 13.1 | 95.8 | 8.87 | 224k | 55.3 | 583 | 42.5 | 14.8 |
| m56/load | 47.8 | 15.8 | 103 | 9.68 | 82.3 | 9.06 | 390k | 16.4 | 557 | 88 | 13.4 |
| m59/load | 46.4 | 11.2 | 110 | 7.53 | 75.6 | 9.58 | 504k | 21.1 | 614 | 91.7 | 11 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| archiving | 95 | 0.427 | 1.47 | 1.47 | 0.162 | 19.9 | 21.8 |
| high_level | 12 | 0.452 | 2.54 | 2.54 | 0.143 | 8.7 | 4.32 |
| level_merge | 9 | 0.0998 | 0.133 | 0.133 | 0.00321 | 0.0616 | 0.0578 |
| log_merge | 76 | 0.857 | 2.99 | 2.99 | 1.11 | 70.5 | 93.9 |
| low_level | 4 | 0.8 | 3.06 | 3.06 | 0.221 | 41 | 2.01 |
| table_merge | 110 | 0.105 | 0.921 | 1 | 0.15 | 13.6 | 13.9 |

The shares of the lowest level's 1 jobs.

|  | shares | first began, s | half ended | 90% | last | job ended | stolen from the median share, % | from the last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| median | 4 | 1.05 | 1.79 | 2.27 | 2.27 | 3.06 | 59 | 59 |
| p99 | 4 | 1.05 | 1.79 | 2.27 | 2.27 | 3.06 | 59 | 59 |

Paths, until a node's socket has taken their last byte.

| node | paths | median, s | p99 | of the slowest 1% | finished, s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| m64/again | 598 | 1.01 | 7.17 | 12 | 15 | 34.9 | 583 | 403 | 1.19k |
| m66/again | 616 | 1.01 | 6.45 | 10 | 15 | 13.9 | 833 | 401 | 902 |
| m65/again | 606 | 0.987 | 6.92 | 8 | 15 | 25.8 | 607 | 405 | 979 |
| m68/again | 625 | 1.03 | 6.19 | 7 | 14.9 | 22.8 | 602 | 400 | 805 |
| m71/again | 618 | 1.01 | 6.32 | 7 | 15 | 0.919 | 534 | 406 | 907 |
| m67/again | 600 | 1.02 | 5.72 | 6 | 15 | 5.93 | 548 | 401 | 870 |
| m62/again | 578 | 1.06 | 5.76 | 5 | 15 | 37.1 | 720 | 379 | 764 |
| m70/again | 607 | 1.02 | 5.85 | 5 | 15 | 9.09 | 656 | 401 | 935 |
| m63/again | 593 | 1.07 | 5.76 | 4 | 14.9 | 16.7 | 625 | 395 | 864 |
| m69/again | 602 | 1.05 | 5.72 | 4 | 15 | 35 | 627 | 402 | 877 |
| m73/again | 607 | 1.09 | 5.15 | 3 | 15 | 47.6 | 623 | 404 | 867 |
| m72/again | 621 | 0.97 | 5.04 | 2 | 14.9 | 11.3 | 620 | 419 | 975 |
