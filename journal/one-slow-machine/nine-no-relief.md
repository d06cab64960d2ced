
## load

The generators' figures.

| row | figures |
| --- | --- |
| catching_up | seconds 8.91 |
| appends | seconds 23.7, nodes_per_s 527k, retries 0 |
| merge_lag_s | p50 4.59, max 7.32, end 0 |
| pack_lag_s | p50 7.6, max 11.4, end 0 |
| tree | nodes 12.5M, live_bytes 961M, per_body_byte 1.13 |

When the machines had finished.

| role | half, s | 90% | last | which was | its work to the mean | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bench | 35 | 35 | 35 | m22/off1 | 0.00697 | 36.6 | 665 | 0.0581 | 0 |
| compact | 34 | 34 | 34 | m18/off1 | 0.252 | 0.355 | 715 | 1.95 | 0.604 |
| ingest | 25 | 25 | 25 | m12/off1 | 0.995 | 0.713 | 698 | 31.8 | 6.02 |
| store | 32 | 35 | 36 | m0/off1 | 1.5 | 61.5 | 741 | 3.97 | 9.66 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 2 bench, 8 cores | 4.7 | 3.2 | 0.0 | 2.6 | 89.5 |
| 3 compact, 12 cores | 3.6 | 14.3 | 0.0 | 0.3 | 81.8 |
| 3 ingest, 12 cores | 6.1 | 18.8 | 0.0 | 0.2 | 74.9 |
| 3 query, 12 cores | 0.5 | 12.2 | 0.0 | 2.9 | 84.4 |
| 12 store, 24 cores | 0.6 | 6.6 | 0.5 | 3.9 | 88.5 |

The least time for the work of these 23.7 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 22 | 0 | 1.88 | 0.453 | 0.002 |
| compact | 21 | 24 | 4.25 | 0.328 | 0.00133 |
| ingest | 124 | 54 | 5.9 | 1.69 | 0.004 |
| query | 0 | 0 | 3 | 0.00145 | 0.00133 |
| store | 25 | 110 | 1.69 | 0.375 | 0.407 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 19.8 | 6.03 | 22.3 | 0.228 | 4.67 | 2.72 | 165k | 0.804 | 619 | 41.3 | 14.7 |
| m12/off1 | 26.6 | 8.35 | 37.1 | 0.586 | 7.14 | 2.17 | 163k | 0.841 | 732 | 40.8 | 7.92 |
| m14/off1 | 20.5 | 5.1 | 17.5 | 0.137 | 3.77 | 2.93 | 164k | 1.22 | 598 | 40.9 | 19.4 |
| m13/off1 | 13.4 | 4.92 | 14.3 | 0.00911 | 3.39 | 2.98 | 169k | 0.355 | 528 | 42.1 | 16.9 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| level_merge | 6 | 0.417 | 0.923 | 0.923 | 0.0862 | 3.6 | 0.656 |
| log_merge | 46 | 0.221 | 0.896 | 0.896 | 0.106 | 2.11 | 28.2 |
| low_level | 5 | 1.49 | 2.31 | 2.31 | 0.364 | 17.5 | 17 |

## rare

the writers ended up to 5.5 s behind schedule; ack_ms leaves out 44282 batches never sent

the store was slow: 76 calls to its disk took over 250 ms, which these timings include

The generators' figures.

| row | figures |
| --- | --- |
| query_ms | p50 85.2, p99 1.5k, max 3.17k, count 113k |
| query_first_byte_ms | p50 69.2, p99 1.49k, max 3.16k, count 113k |
| query_rounds | p50 0, p99 5, max 8, count 113k |
| query_reads | p50 0, p99 67, max 139, count 113k |
| query_mean | depth 388k, reply_bytes 341k, store_bytes 143k, store_reads 7.02, retries 0, dollars_per_thousand 0.00281 |
| query_slowest_percent | ms 1.79k, first_byte_ms 1.78k, rounds 4.62, reply_bytes 355k, store_bytes 1.03M |
| query_p99_by_quarter_ms | first 560, second 984, third 1.7k, fourth 2.02k |
| query_hot_ms | p50 23.3, p99 149, max 1.25k, count 45.5k |
| query_fresh_ms | p50 322, p99 1.8k, max 2.99k, count 34k |
| query_unseen_ms | p50 132, p99 1.36k, max 3.17k, count 33.9k |
| queries | with_warmup 133k, per_s 943, reply_bytes_per_s 322M, waiting_for_checks_percent 0 |
| appends | nodes_per_s 1.48M, retries 0, batches_held_back 1.68M |
| ack_ms | p50 2.25k, p99 4.94k, max 6.83k, count 1.9M |
| ack_since_sent_ms | p50 358, p99 1.24k, max 1.69k, count 1.9M |
| ack_p99_by_quarter_ms | first 4.16k, second 4.1k, third 5.18k, fourth 5.18k |
| merge_lag_s | p50 8.32, max 22.1, end 22.1 |
| pack_lag_s | p50 15.5, max 56, end 56 |
| tree | nodes 203M, live_bytes 24.6G, per_body_byte 1.78 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 2 bench, 8 cores | 37.2 | 31.6 | 0.0 | 7.3 | 23.9 |
| 3 compact, 12 cores | 19.4 | 25.8 | 0.0 | 4.2 | 50.6 |
| 3 ingest, 12 cores | 33.6 | 35.6 | 0.0 | 2.6 | 28.3 |
| 3 query, 12 cores | 39.9 | 36.5 | 0.0 | 5.7 | 17.9 |
| 12 store, 24 cores | 3.5 | 30.2 | 1.4 | 7.0 | 57.9 |

The least time for the work of these 120.0 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 73 | 327 | 82.5 | 33.8 | 0.01 |
| compact | 168 | 204 | 54.3 | 14.1 | 0.0133 |
| ingest | 301 | 80 | 82.9 | 20.7 | 0.00533 |
| query | 329 | 155 | 91.7 | 22.7 | 0.0147 |
| store | 356 | 441 | 40.5 | 7.6 | 8.86 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 46.5 | 24.7 | 124 | 13.5 | 82.4 | 12.9 | 493k | 3.09 | 670 | 100 | 13.1 |
| m12/off1 | 69.3 | 93.1 | 211 | 20.6 | 203 | 12.1 | 494k | 6.31 | 753 | 86.9 | 16.3 |
| m14/off1 | 40.1 | 5.14 | 104 | 12.5 | 51.1 | 12.2 | 493k | 2.08 | 652 | 98.9 | 9.39 |
| m13/off1 | 39.5 | 3.74 | 91.5 | 10.2 | 42.1 | 14.2 | 492k | 0.882 | 604 | 115 | 13.4 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| archiving | 292 | 0.987 | 6.68 | 8.82 | 0.163 | 23.2 | 26.1 |
| high_level | 13 | 7.84 | 26.2 | 26.2 | 0.354 | 43.6 | 15.1 |
| level_merge | 45 | 0.502 | 5.13 | 5.13 | 0.0133 | 0.231 | 0.0404 |
| log_merge | 267 | 1.18 | 8.22 | 10.9 | 0.783 | 52.6 | 103 |
| low_level | 39 | 5.37 | 29.9 | 29.9 | 1.24 | 61.6 | 54.3 |
| table_merge | 323 | 0.117 | 8.56 | 13.7 | 0.213 | 20.4 | 20.7 |

Paths, until a node's socket has taken their last byte.

| node | paths | median, s | p99 | of the slowest 1% | finished, s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| m15/off1 | 24.5k | 0.094 | 1.79 | 601 | 120 | 9.09 | 666 | 71.9 | 12.8 |
| m17/off1 | 42.6k | 0.04 | 1.32 | 289 | 120 | 6.33 | 765 | 124 | 43.2 |
| m16/off1 | 46k | 0.037 | 1.25 | 242 | 120 | 5.27 | 618 | 133 | 41 |

`rare`. Medians and p99s are the medians of each second's. From `reads` on, the figures are of all ingest nodes together, a second.

| seconds | nodes/s | acknowledgement median, s | p99 | longest | queries/s | their p99, s | reads | listings | parents from the store | takeovers | idle cores | stolen cores | most stolen from one, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 to 20 | 1.36M | 2.02 | 3.65 | 5.12 | 1.97k | 0.442 | 1.46k | 2.33 | 0 | 0 | 3.65 | 0.375 | 7.59 |
| 20 to 40 | 1.5M | 1.91 | 4.19 | 5.82 | 1.58k | 0.56 | 1.66k | 1.88 | 0 | 0 | 2.95 | 0.396 | 8.44 |
| 40 to 60 | 1.52M | 1.9 | 4.16 | 5.7 | 1.06k | 0.872 | 1.63k | 1 | 0 | 0 | 3.28 | 0.359 | 8.02 |
| 60 to 80 | 1.48M | 1.92 | 4.06 | 6.08 | 792 | 1.06 | 1.73k | 1.86 | 0 | 0 | 3.22 | 0.276 | 4.83 |
| 80 to 100 | 1.42M | 3.09 | 5.28 | 6.85 | 567 | 1.53 | 2.57k | 2.02 | 0 | 0 | 3.68 | 0.213 | 4.71 |
| 100 to 120 | 1.54M | 2.26 | 4.48 | 6.27 | 479 | 1.78 | 2.62k | 1.24 | 0 | 0 | 3.38 | 0.253 | 4.36 |
| 120 to 130 | 1.35M | 2.8 | 5.25 | 6.85 | 423 | 2.11 | 2.4k | 1.34 | 0 | 0 | 4.61 | 0.233 | 5.83 |
