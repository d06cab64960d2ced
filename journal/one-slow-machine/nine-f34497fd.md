
## load

merging or the levels had not caught up after 10 s

The generators' figures.

| row | figures |
| --- | --- |
| catching_up | seconds 10 |
| appends | seconds 28.1, nodes_per_s 445k, retries 0 |
| merge_lag_s | p50 5.64, max 10.2, end 0 |
| pack_lag_s | p50 8.44, max 13.2, end 10.2 |
| tree | nodes 12.5M, live_bytes 1.34G, per_body_byte 1.57 |

When the machines had finished.

| role | half, s | 90% | last | which was | its work to the mean | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bench | 40 | 40 | 40 | m21/start1 | 1.99 | 11.3 | 749 | 14.4 | 4.38 |
| compact | 37 | 40 | 40 | m20/start1 | 1.62 | 23.8 | 597 | 9.1 | 5.87 |
| ingest | 31 | 31 | 31 | m12/start1 | 0.995 | 14.5 | 748 | 27.9 | 15.6 |
| store | 36 | 41 | 41 | m2/start1 | 0.329 | 2.7 | 695 | 1.22 | 0.184 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 2 bench, 8 cores | 4.0 | 2.9 | 0.0 | 1.1 | 92.0 |
| 3 compact, 12 cores | 3.4 | 14.8 | 0.0 | 1.8 | 79.9 |
| 3 ingest, 12 cores | 5.8 | 17.8 | 0.0 | 3.4 | 73.0 |
| 3 query, 12 cores | 0.2 | 12.1 | 0.0 | 0.2 | 87.5 |
| 12 store, 24 cores | 0.5 | 5.4 | 0.4 | 0.7 | 93.0 |

The least time for the work of these 28.1 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 19 | 0 | 1.94 | 0.468 | 0.00386 |
| compact | 19 | 21 | 5.14 | 0.34 | 0.004 |
| ingest | 109 | 48 | 6.64 | 1.77 | 0.004 |
| query | 0 | 0 | 3.46 | 0.00107 | 0.004 |
| store | 22 | 94 | 1.67 | 0.38 | 0.333 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 20.8 | 7.25 | 25.2 | 0.507 | 5.71 | 2.01 | 144k | 7.57 | 609 | 36.5 | 18.6 |
| m12/start1 | 30.7 | 12.5 | 41 | 1.45 | 9.26 | 2.29 | 142k | 17.5 | 740 | 37 | 20.2 |
| m13/start1 | 17.3 | 4.43 | 17.6 | 0.0107 | 3.86 | 1.82 | 138k | 0.854 | 588 | 35.2 | 16.2 |
| m14/start1 | 14.7 | 4.83 | 17.1 | 0.0572 | 4 | 1.91 | 151k | 4.32 | 498 | 37.3 | 19.4 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| level_merge | 9 | 0.312 | 1.69 | 1.69 | 0.0687 | 2.66 | 0.753 |
| log_merge | 44 | 0.192 | 0.984 | 0.984 | 0.0885 | 0.886 | 23.5 |
| low_level | 7 | 1.87 | 2.8 | 2.8 | 0.38 | 16.8 | 16.1 |

## rare

the writers ended up to 4.5 s behind schedule; ack_ms leaves out 54868 batches never sent

the store was slow: 1 calls to its disk took over 250 ms, which these timings include

The generators' figures.

| row | figures |
| --- | --- |
| query_ms | p50 78.2, p99 1.23k, max 6.63k, count 116k |
| query_first_byte_ms | p50 66.8, p99 1.22k, max 6.56k, count 116k |
| query_rounds | p50 0, p99 5, max 31, count 116k |
| query_reads | p50 0, p99 69, max 260, count 116k |
| query_mean | depth 388k, reply_bytes 332k, store_bytes 158k, store_reads 7.54, retries 0, dollars_per_thousand 0.00302 |
| query_slowest_percent | ms 1.61k, first_byte_ms 1.6k, rounds 5.3, reply_bytes 360k, store_bytes 1.18M |
| query_p99_by_quarter_ms | first 648, second 1.06k, third 1.34k, fourth 1.78k |
| query_hot_ms | p50 25.4, p99 108, max 1.02k, count 46.5k |
| query_fresh_ms | p50 342, p99 1.53k, max 6.63k, count 34.8k |
| query_unseen_ms | p50 126, p99 1.1k, max 2.46k, count 34.8k |
| queries | with_warmup 141k, per_s 966, reply_bytes_per_s 321M, waiting_for_checks_percent 0 |
| appends | nodes_per_s 1.5M, retries 1.69k, batches_held_back 1.63M |
| ack_ms | p50 2.31k, p99 5.43k, max 7.7k, count 1.93M |
| ack_since_sent_ms | p50 498, p99 2.19k, max 5.63k, count 1.93M |
| ack_p99_by_quarter_ms | first 5.57k, second 4.8k, third 2.91k, fourth 5.25k |
| merge_lag_s | p50 7.48, max 25.2, end 9.36 |
| pack_lag_s | p50 18.4, max 42.8, end 15.7 |
| tree | nodes 202M, live_bytes 25.1G, per_body_byte 1.82 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 2 bench, 8 cores | 36.7 | 31.6 | 0.0 | 6.5 | 25.1 |
| 3 compact, 12 cores | 24.3 | 27.5 | 0.0 | 2.6 | 45.6 |
| 3 ingest, 12 cores | 29.2 | 34.4 | 0.0 | 2.1 | 34.3 |
| 3 query, 12 cores | 43.5 | 38.9 | 0.0 | 6.9 | 10.7 |
| 12 store, 24 cores | 3.1 | 28.7 | 1.0 | 3.8 | 63.5 |

The least time for the work of these 120.0 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 74 | 327 | 82 | 33.9 | 0.05 |
| compact | 215 | 260 | 62.2 | 17.9 | 0.012 |
| ingest | 276 | 89 | 76.3 | 19 | 0.128 |
| query | 330 | 170 | 98.9 | 22.8 | 0.00933 |
| store | 456 | 464 | 38.2 | 8 | 6.31 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 46.7 | 22.7 | 151 | 18.8 | 84.5 | 9.6 | 496k | 2.87 | 677 | 92 | 21.4 |
| m14/start1 | 52 | 36.8 | 210 | 28.7 | 120 | 6.99 | 786k | 5.31 | 643 | 140 | 44.4 |
| m12/start1 | 52.7 | 38.5 | 121 | 9.58 | 100 | 10.3 | 49k | 1.44 | 761 | 14.2 | 3.96 |
| m13/start1 | 41.4 | 8.54 | 107 | 12.1 | 52.6 | 11.6 | 653k | 1.87 | 628 | 122 | 15.8 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| archiving | 271 | 0.926 | 2.24 | 2.72 | 0.159 | 24.1 | 26.5 |
| high_level | 19 | 4.88 | 45.5 | 45.5 | 0.539 | 58.3 | 22.2 |
| level_merge | 45 | 0.78 | 26.4 | 26.4 | 0.0172 | 0.539 | 0.0107 |
| log_merge | 253 | 1.43 | 9.83 | 10.1 | 0.885 | 87.5 | 102 |
| low_level | 49 | 3.06 | 12.8 | 12.8 | 1.38 | 73 | 62.4 |
| table_merge | 292 | 0.108 | 3.99 | 5.55 | 0.208 | 20.8 | 20.8 |

Paths, until a node's socket has taken their last byte.

| node | paths | median, s | p99 | of the slowest 1% | finished, s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| m15/start1 | 26.4k | 0.05 | 1.55 | 1.05k | 120 | 4.98 | 639 | 75.5 | 13.3 |
| m16/start1 | 42.8k | 0.036 | 0.925 | 68 | 120 | 8.89 | 664 | 122 | 34.8 |
| m17/start1 | 46.6k | 0.033 | 0.864 | 43 | 120 | 9.35 | 750 | 133 | 36.9 |

`rare`. Medians and p99s are the medians of each second's. From `reads` on, the figures are of all ingest nodes together, a second.

| seconds | nodes/s | acknowledgement median, s | p99 | longest | queries/s | their p99, s | reads | listings | parents from the store | takeovers | idle cores | stolen cores | most stolen from one, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 to 20 | 1.19M | 4.19 | 5.86 | 7.36 | 2.4k | 0.372 | 1.27k | 18.5 | 3.6 | 0.15 | 4.22 | 0.258 | 5.46 |
| 20 to 40 | 1.68M | 2.18 | 3.9 | 6.08 | 1.58k | 0.656 | 1.38k | 4.35 | 0.257 | 0.05 | 4.06 | 0.273 | 6.74 |
| 40 to 60 | 1.43M | 2.83 | 4.42 | 7.74 | 974 | 1.05 | 2.02k | 25.3 | 90.3 | 0.25 | 3.93 | 0.2 | 4.07 |
| 60 to 80 | 1.61M | 1.75 | 3.44 | 5.38 | 792 | 1.13 | 1.2k | 6.2 | 0 | 0 | 4.51 | 0.229 | 4.55 |
| 80 to 100 | 1.53M | 0.864 | 2.06 | 3.84 | 587 | 1.28 | 892 | 2.78 | 0 | 0.00983 | 4.43 | 0.19 | 5 |
| 100 to 120 | 1.28M | 3.01 | 4.96 | 6.46 | 503 | 1.54 | 1.97k | 21.4 | 22.6 | 0.29 | 3.57 | 0.265 | 4.87 |
| 120 to 130 | 1.41M | 4.11 | 5.15 | 6.34 | 466 | 1.8 | 1.22k | 9.6 | 0 | 0.0263 | 4.34 | 0.324 | 6.34 |
