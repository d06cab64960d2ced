
## burst-mixed

a running cluster's query nodes are not restarted, so they may have been warm

The generators' figures.

| row | figures |
| --- | --- |
| query_ms | p50 691, p99 1.34k, max 1.48k, count 200 |
| query_first_byte_ms | p50 506, p99 1.1k, max 1.11k, count 200 |
| query_rounds | p50 5, p99 7, max 7, count 200 |
| query_reads | p50 38, p99 231, max 254, count 200 |
| query_mean | depth 358k, reply_bytes 8.8M, store_bytes 2.03M, store_reads 57.8, retries 0, dollars_per_thousand 0.0231 |
| query_slowest_percent | ms 1.42k, first_byte_ms 1.09k, rounds 4.5, reply_bytes 17.5M, store_bytes 13.1M |
| appends | nodes_per_s 944k, retries 0, batches_held_back 14.9k |
| ack_ms | p50 977, p99 1.98k, max 2.7k, count 22.1k |
| merge_lag_s | p50 6, max 9.07, end 9.07 |
| pack_lag_s | p50 6, max 13, end 9.33 |
| tree | nodes 36.4M, live_bytes 2.81G, per_body_byte 1.13 |

When the query nodes had finished.

| half, s | 90% | last |
| --- | --- | --- |
| 1.16 | 1.36 | 1.45 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 12 bench, 42 cores | 12.9 | 23.7 | 0.0 | 11.3 | 52.1 |
| 6 compact, 18 cores | 2.5 | 5.2 | 0.0 | 3.6 | 88.6 |
| 6 ingest, 24 cores | 11.1 | 13.9 | 0.0 | 11.7 | 63.3 |
| 12 query, 49 cores | 6.9 | 17.3 | 0.0 | 13.5 | 62.3 |
| 56 store, 114 cores | 0.8 | 6.9 | 0.3 | 6.6 | 85.5 |

The least time for the work of these 1.4 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 59 | 1246 | 0.498 | 0.244 | 0 |
| compact | 11 | 32 | 0.105 | 0.0127 | 0 |
| ingest | 218 | 53 | 0.34 | 0.0852 | 0 |
| query | 1273 | 304 | 0.329 | 0.249 | 0.0228 |
| store | 143 | 165 | 0.104 | 0.00691 | 0.0259 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 51.5 | 5.44 | 135 | 30 | 88.2 | 10.6 | 284k | 30.5 | 567 | 53.9 | 17.6 |
| m58/load | 47.6 | 11.1 | 306 | 119 | 196 | 9.45 | 424k | 47.7 | 820 | 62.1 | 55.6 |
| m59/load | 58.5 | 2.6 | 91 | 5.36 | 57.3 | 15.5 | 151k | 32.4 | 500 | 20 | 1.33 |
| m57/load | 50.1 | 4.8 | 92 | 8.45 | 63.9 | 9.17 | 404k | 2.79 | 432 | 95.9 | 6.64 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| high_level | 1 | 0.25 | 0.25 | 0.25 | 0.00248 | 0.101 | 0.0524 |
| level_merge | 1 | 0.0687 | 0.0687 | 0.0687 | 0.0005 | 0.01 | 0.00993 |

Paths, until a node's socket has taken their last byte.

| node | paths | median, s | p99 | of the slowest 1% | finished, s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| m72/small | 12 | 0.773 | 1.31 | 1 | 1.32 | 53 | 598 | 84.4 | 15.9 |
| m66/small | 24 | 0.907 | 1.43 | 1 | 1.45 | 16 | 765 | 145 | 43.6 |
| m64/small | 24 | 0.584 | 1.27 | 1 | 1.31 | 39.4 | 581 | 129 | 53.9 |
| m68/small | 12 | 0.581 | 1.27 | 1 | 1.36 | 58.1 | 563 | 79.1 | 11.8 |
| m63/small | 24 | 0.471 | 1.09 | 0 | 1.11 | 4.39 | 488 | 146 | 34.1 |
| m70/small | 12 | 0.77 | 1.08 | 0 | 1.1 | 24.2 | 602 | 76.1 | 12.5 |
| m73/small | 12 | 0.397 | 0.987 | 0 | 1 | 8.13 | 517 | 65.4 | 10.4 |
| m67/small | 20 | 0.8 | 1.04 | 0 | 1.09 | 33.1 | 527 | 124 | 23.4 |
| m62/small | 12 | 0.898 | 1.14 | 0 | 1.16 | 31.6 | 618 | 64.9 | 13.1 |
| m71/small | 12 | 0.496 | 1.16 | 0 | 1.22 | 51.5 | 675 | 67.1 | 11.8 |
| m69/small | 12 | 0.815 | 1.05 | 0 | 1.1 | 36.8 | 547 | 87.1 | 35.4 |
| m65/small | 24 | 0.551 | 1.16 | 0 | 1.22 | 37 | 597 | 150 | 38 |

## mixed

the writers ended up to 10 s behind schedule; ack_ms leaves out 126245 batches never sent

The generators' figures.

| row | figures |
| --- | --- |
| query_ms | p50 305, p99 1.02k, max 3.71k, count 11.7k |
| query_first_byte_ms | p50 71.1, p99 314, max 2.17k, count 11.7k |
| query_rounds | p50 1, p99 4, max 25, count 11.7k |
| query_reads | p50 3, p99 37, max 254, count 11.7k |
| query_mean | depth 373k, reply_bytes 8.91M, store_bytes 99.6k, store_reads 7.49, retries 0.000171, dollars_per_thousand 0.003 |
| query_slowest_percent | ms 1.34k, first_byte_ms 339, rounds 3.57, reply_bytes 13.9M, store_bytes 334k |
| query_p99_by_quarter_ms | first 1.01k, second 864, third 1.22k, fourth 1.02k |
| query_hot_ms | p50 220, p99 839, max 2.08k, count 4.74k |
| query_fresh_ms | p50 382, p99 1.27k, max 3.71k, count 3.5k |
| query_unseen_ms | p50 337, p99 978, max 1.89k, count 3.44k |
| query_rare_ms | p50 256, p99 740, max 1.86k, count 7.55k |
| query_common_ms | p50 398, p99 1.09k, max 2.59k, count 2.93k |
| query_all_ms | p50 540, p99 1.48k, max 3.71k, count 1.2k |
| queries | with_warmup 17.2k, per_s 574, reply_bytes_per_s 5.11G, waiting_for_checks_percent 0 |
| appends | nodes_per_s 1.02M, retries 708, batches_held_back 160k |
| ack_ms | p50 6.17k, p99 9.98k, max 12k, count 226k |
| merge_lag_s | p50 7.56, max 14, end 5.56 |
| pack_lag_s | p50 14.4, max 19, end 12.6 |
| tree | nodes 69.2M, live_bytes 5.86G, per_body_byte 1.24 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 12 bench, 41 cores | 7.8 | 43.0 | 0.0 | 11.2 | 38.0 |
| 6 compact, 18 cores | 4.2 | 7.7 | 0.0 | 9.8 | 78.4 |
| 6 ingest, 24 cores | 21.1 | 18.3 | 0.0 | 20.6 | 40.0 |
| 12 query, 48 cores | 9.3 | 29.9 | 0.0 | 17.7 | 43.1 |
| 56 store, 114 cores | 1.2 | 9.5 | 0.6 | 6.7 | 82.0 |

The least time for the work of these 20.0 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 57 | 5114 | 10.2 | 14.7 | 0.001 |
| compact | 46 | 78 | 2.37 | 0.446 | 0.00137 |
| ingest | 242 | 73 | 7.89 | 1.39 | 0.00206 |
| query | 5153 | 77 | 7.84 | 14.8 | 0.00233 |
| store | 161 | 267 | 2.14 | 0.164 | 0.549 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 57.8 | 5.05 | 97.4 | 6.42 | 68.5 | 12.6 | 167k | 28.3 | 583 | 40.3 | 20.4 |
| m61/load | 68.4 | 9.08 | 134 | 4.85 | 104 | 11.5 | 85.7k | 69.8 | 588 | 16 | 75.5 |
| m58/load | 58.9 | 10 | 129 | 10.1 | 104 | 8.92 | 168k | 59.5 | 647 | 31.5 | 15.7 |
| m60/load | 69.1 | 2.89 | 84.5 | 5.12 | 52.8 | 16.1 | 83.5k | 16.1 | 610 | 22.5 | 2.28 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| archiving | 42 | 0.708 | 1.6 | 1.6 | 0.162 | 18.3 | 20.3 |
| high_level | 5 | 0.444 | 0.565 | 0.565 | 0.00535 | 0.338 | 0.164 |
| level_merge | 2 | 0.0788 | 0.0941 | 0.0941 | 0.00111 | 0.0217 | 0.023 |
| log_merge | 38 | 1.09 | 3.06 | 3.06 | 0.722 | 23.1 | 72.8 |
| low_level | 4 | 1.48 | 2.28 | 2.28 | 0.118 | 33.4 | 0.763 |
| table_merge | 48 | 0.094 | 1.81 | 1.81 | 0.0681 | 6.7 | 6.94 |

The shares of the lowest level's 1 jobs.

|  | shares | first began, s | half ended | 90% | last | job ended | stolen from the median share, % | from the last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| median | 3 | 0.531 | 1.23 | 2.24 | 2.24 | 2.28 | 30.3 | 17.9 |
| p99 | 3 | 0.531 | 1.23 | 2.24 | 2.24 | 2.28 | 30.3 | 17.9 |

Paths, until a node's socket has taken their last byte.

| node | paths | median, s | p99 | of the slowest 1% | finished, s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| m65/small | 1.24k | 0.214 | 0.896 | 24 | 20 | 27.7 | 627 | 569 | 230 |
| m66/small | 1.17k | 0.242 | 0.911 | 19 | 20 | 12.8 | 894 | 539 | 116 |
| m67/small | 1.19k | 0.193 | 0.847 | 16 | 20 | 14.2 | 572 | 536 | 109 |
| m64/small | 1.21k | 0.216 | 0.965 | 15 | 20 | 17.1 | 541 | 542 | 275 |
| m63/small | 1.44k | 0.191 | 0.774 | 13 | 20 | 9.61 | 596 | 645 | 124 |
| m71/small | 572 | 0.244 | 0.929 | 8 | 20 | 69.9 | 580 | 250 | 31.8 |
| m62/small | 564 | 0.285 | 0.848 | 6 | 20 | 64.9 | 760 | 248 | 19.9 |
| m68/small | 829 | 0.17 | 0.717 | 5 | 20 | 29.8 | 565 | 369 | 23.9 |
| m69/small | 816 | 0.175 | 0.663 | 4 | 20 | 24.5 | 593 | 364 | 30.7 |
| m70/small | 814 | 0.172 | 0.675 | 2 | 20 | 16 | 620 | 359 | 22.5 |
| m73/small | 820 | 0.173 | 0.664 | 2 | 20 | 34.2 | 600 | 358 | 20.5 |
| m72/small | 822 | 0.185 | 0.629 | 1 | 20 | 20.9 | 590 | 373 | 30.7 |
