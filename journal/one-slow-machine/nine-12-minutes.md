
## load

merging or the levels had not caught up after 10 s

The generators' figures.

| row | figures |
| --- | --- |
| catching_up | seconds 10.5 |
| appends | seconds 34.1, nodes_per_s 367k, retries 0 |
| merge_lag_s | p50 5.77, max 9.86, end 0 |
| pack_lag_s | p50 9.21, max 13.9, end 10.9 |
| tree | nodes 12.5M, live_bytes 1.38G, per_body_byte 1.62 |

When the machines had finished.

| role | half, s | 90% | last | which was | its work to the mean | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bench | 47 | 47 | 47 | m24/long | 0.0259 | 13.7 | 613 | 0.0822 | 0.00459 |
| compact | 44 | 46 | 46 | m19/long | 1.64 | 3.87 | 572 | 8.4 | 1.52 |
| ingest | 47 | 47 | 47 | m14/long | 1.01 | 13.3 | 591 | 24.5 | 10.3 |
| store | 44 | 47 | 47 | m5/long | 1.63 | 70.7 | 692 | 2.27 | 6.54 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 4 bench, 16 cores | 1.9 | 4.1 | 0.0 | 4.0 | 90.0 |
| 3 compact, 12 cores | 2.7 | 15.6 | 0.0 | 6.0 | 75.7 |
| 3 ingest, 12 cores | 6.1 | 21.9 | 0.0 | 1.3 | 70.7 |
| 3 query, 12 cores | 0.2 | 13.7 | 0.0 | 0.3 | 85.8 |
| 12 store, 24 cores | 0.6 | 8.9 | 0.4 | 3.7 | 86.5 |

The least time for the work of these 34.1 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 16 | 0 | 2.05 | 0.239 | 0.006 |
| compact | 15 | 17 | 6.24 | 0.34 | 0.008 |
| ingest | 90 | 41 | 9.55 | 1.77 | 0.00133 |
| query | 0 | 0 | 4.74 | 0.00123 | 0.00752 |
| store | 18 | 79 | 3.25 | 0.39 | 0.46 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 24.7 | 6.14 | 30.9 | 0.335 | 5.41 | 1.48 | 119k | 6.3 | 576 | 30 | 12.6 |
| m13/long | 29 | 5.6 | 51.7 | 0.928 | 7.79 | 0.702 | 121k | 5.36 | 664 | 30.4 | 7.44 |
| m12/long | 24.4 | 6.36 | 19.8 | 0.0552 | 4.3 | 2 | 115k | 0.145 | 487 | 28.6 | 16.9 |
| m14/long | 20.7 | 6.46 | 21.6 | 0.032 | 4.18 | 1.73 | 120k | 13.4 | 576 | 31.1 | 13.4 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| level_merge | 10 | 0.27 | 1.87 | 1.87 | 0.0598 | 2.08 | 0.604 |
| log_merge | 54 | 0.166 | 0.478 | 0.478 | 0.0723 | 1.31 | 20.3 |
| low_level | 8 | 1.6 | 2.29 | 2.29 | 0.298 | 13.4 | 13 |

## rare

the writers ended up to 7.25 s behind schedule; ack_ms leaves out 48169 batches never sent

the store was slow: 926 calls to its disk took over 250 ms, which these timings include

The generators' figures.

| row | figures |
| --- | --- |
| query_ms | p50 147, p99 1.14k, max 5.19k, count 485k |
| query_first_byte_ms | p50 138, p99 1.13k, max 5.19k, count 485k |
| query_rounds | p50 1, p99 6, max 13, count 485k |
| query_reads | p50 1, p99 98, max 220, count 485k |
| query_mean | depth 389k, reply_bytes 351k, store_bytes 303k, store_reads 14.1, retries 1.24e-05, dollars_per_thousand 0.00566 |
| query_slowest_percent | ms 1.29k, first_byte_ms 1.27k, rounds 5.13, reply_bytes 383k, store_bytes 1.34M |
| query_p99_by_quarter_ms | first 1.01k, second 920, third 1.15k, fourth 1.33k |
| query_hot_ms | p50 26.8, p99 129, max 1.62k, count 194k |
| query_fresh_ms | p50 589, p99 1.24k, max 2.21k, count 145k |
| query_unseen_ms | p50 266, p99 1.17k, max 5.19k, count 146k |
| queries | with_warmup 505k, per_s 674, reply_bytes_per_s 236M, waiting_for_checks_percent 0 |
| appends | nodes_per_s 1.49M, retries 311, batches_held_back 8.78M |
| ack_ms | p50 1.52k, p99 11.8k, max 14.8k, count 11.5M |
| ack_since_sent_ms | p50 536, p99 1.29k, max 3.86k, count 11.5M |
| ack_p99_by_quarter_ms | first 3.3k, second 11.6k, third 12k, fourth 12.4k |
| merge_lag_s | p50 6.53, max 15.1, end 6.7 |
| pack_lag_s | p50 13.8, max 29.6, end 14.6 |
| tree | nodes 1.1G, live_bytes 139G, per_body_byte 1.85 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 4 bench, 16 cores | 22.0 | 25.7 | 0.0 | 6.0 | 46.2 |
| 3 compact, 12 cores | 33.4 | 37.7 | 0.0 | 6.1 | 22.8 |
| 3 ingest, 12 cores | 32.1 | 39.5 | 0.0 | 3.8 | 24.7 |
| 3 query, 12 cores | 41.9 | 40.5 | 0.0 | 7.2 | 10.4 |
| 12 store, 24 cores | 4.0 | 41.5 | 1.3 | 8.9 | 44.2 |

The least time for the work of these 720.0 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 75 | 242 | 344 | 75.2 | 0.107 |
| compact | 301 | 329 | 512 | 136 | 0.156 |
| ingest | 304 | 82 | 515 | 126 | 0.123 |
| query | 244 | 219 | 593 | 101 | 0.151 |
| store | 597 | 578 | 328 | 61.8 | 66.3 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 50.1 | 24.8 | 156 | 20.9 | 95.4 | 9.75 | 498k | 5.08 | 610 | 101 | 42.9 |
| m13/long | 49.8 | 10.9 | 196 | 31.7 | 96 | 6.27 | 475k | 5.62 | 648 | 104 | 55.7 |
| m12/long | 52.5 | 40.7 | 152 | 16.8 | 112 | 11 | 533k | 3.76 | 555 | 99.6 | 32.3 |
| m14/long | 48.1 | 23.7 | 122 | 14.3 | 79.8 | 12 | 487k | 5.87 | 628 | 100 | 40.6 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| archiving | 1.69k | 1.3 | 3.52 | 11.9 | 0.17 | 25.1 | 27.8 |
| high_level | 285 | 7.08 | 21.4 | 87 | 1.14 | 74.7 | 57 |
| level_merge | 392 | 0.331 | 1.76 | 2.72 | 0.00878 | 0.224 | 0.0303 |
| log_merge | 1.67k | 1.71 | 4.91 | 9.9 | 0.956 | 100 | 104 |
| low_level | 306 | 3.87 | 12 | 18.7 | 1.39 | 77.3 | 66.6 |
| table_merge | 1.97k | 0.141 | 23.5 | 45.8 | 0.442 | 47.2 | 45.6 |

Paths, until a node's socket has taken their last byte.

| node | paths | median, s | p99 | of the slowest 1% | finished, s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| m17/long | 203k | 0.108 | 1.08 | 1.78k | 720 | 8.93 | 628 | 103 | 27.7 |
| m16/long | 211k | 0.107 | 1.07 | 1.77k | 720 | 8.23 | 592 | 105 | 28.3 |
| m15/long | 71.7k | 0.121 | 1.19 | 1.33k | 720 | 6.88 | 721 | 36.2 | 8.44 |

`rare`. Medians and p99s are the medians of each second's. From `reads` on, the figures are of all ingest nodes together, a second.

| seconds | nodes/s | acknowledgement median, s | p99 | longest | queries/s | their p99, s | reads | listings | parents from the store | takeovers | idle cores | stolen cores | most stolen from one, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 to 20 | 1.43M | 0.736 | 2.91 | 4.61 | 1.98k | 0.436 | 1.74k | 6.14 | 0 | 0.05 | 2.56 | 0.513 | 6.85 |
| 20 to 40 | 1.45M | 0.414 | 1.59 | 3.62 | 1.59k | 0.432 | 1.38k | 3.6 | 0 | 0.05 | 3.26 | 0.203 | 2.57 |
| 40 to 60 | 1.56M | 0.776 | 1.59 | 3.3 | 1.14k | 0.604 | 1.9k | 0.567 | 0 | 0 | 3.47 | 0.236 | 4.47 |
| 60 to 80 | 1.53M | 0.448 | 1.33 | 4.06 | 888 | 0.76 | 1.72k | 4.48 | 0 | 0.05 | 2.91 | 0.25 | 4.12 |
| 80 to 100 | 1.48M | 0.406 | 0.912 | 1.62 | 697 | 0.944 | 1.29k | 0.597 | 0 | 0 | 2.48 | 0.326 | 6.99 |
| 100 to 120 | 1.39M | 1.12 | 2.14 | 4.99 | 615 | 1.07 | 1.98k | 5.66 | 21.8 | 0.0731 | 3.37 | 0.285 | 6.45 |
| 120 to 140 | 1.56M | 1.16 | 2.77 | 5.12 | 562 | 1.2 | 2.44k | 5.17 | 0.431 | 0.0769 | 3.11 | 0.3 | 5.65 |
| 140 to 160 | 1.52M | 0.916 | 2.67 | 4.06 | 536 | 1.18 | 1.73k | 1.16 | 0 | 0 | 3.1 | 0.342 | 5.04 |
| 160 to 180 | 1.39M | 1.23 | 3.23 | 5.5 | 624 | 1.11 | 2.04k | 3.32 | 5.15 | 0.05 | 3.6 | 0.29 | 5.04 |
| 180 to 200 | 1.61M | 1.32 | 3.63 | 5.12 | 790 | 0.812 | 2.37k | 1.34 | 0 | 0 | 2.99 | 0.322 | 6.55 |
| 200 to 220 | 1.53M | 0.62 | 1.99 | 3.42 | 721 | 0.9 | 1.77k | 1.38 | 0 | 0 | 2.78 | 0.345 | 5.93 |
| 220 to 240 | 1.47M | 0.788 | 1.84 | 4.35 | 781 | 0.836 | 1.51k | 1.12 | 0 | 0 | 2.96 | 0.393 | 6.37 |
| 240 to 260 | 1.4M | 1.14 | 3.95 | 7.17 | 752 | 0.884 | 1.91k | 6.41 | 0 | 0.1 | 3.44 | 0.312 | 6.81 |
| 260 to 280 | 1.4M | 1.63 | 8.06 | 12.3 | 683 | 0.948 | 2.15k | 5.04 | 0 | 0.05 | 3.54 | 0.281 | 4.25 |
| 280 to 300 | 1.36M | 4.93 | 11.3 | 13.2 | 716 | 0.932 | 2.14k | 1.52 | 0 | 0 | 3.89 | 0.296 | 4.67 |
| 300 to 320 | 1.48M | 5.28 | 11.6 | 13.2 | 730 | 0.864 | 2.59k | 3.06 | 26.4 | 0.05 | 3.26 | 0.375 | 5.18 |
| 320 to 340 | 1.5M | 4.54 | 11.8 | 13.2 | 689 | 0.944 | 2.49k | 1.28 | 0 | 0 | 3.37 | 0.364 | 6.1 |
| 340 to 360 | 1.56M | 3.68 | 11.9 | 12.9 | 777 | 0.808 | 2.6k | 1.2 | 0 | 0 | 2.71 | 0.56 | 8.23 |
| 360 to 380 | 1.56M | 3.04 | 11.6 | 13.2 | 657 | 0.98 | 2.39k | 1.16 | 0 | 0 | 2.9 | 0.494 | 7.24 |
| 380 to 400 | 1.48M | 2.45 | 11.9 | 14.1 | 708 | 0.916 | 2.24k | 6.09 | 0 | 0.05 | 2.85 | 0.504 | 8 |
| 400 to 420 | 1.45M | 2.26 | 12.5 | 14.3 | 665 | 0.948 | 2.36k | 3.8 | 3.8 | 0.05 | 2.73 | 0.663 | 10.1 |
| 420 to 440 | 1.6M | 2.18 | 11.6 | 13.1 | 679 | 0.96 | 2.51k | 1.9 | 0 | 0 | 2.45 | 0.547 | 8.12 |
| 440 to 460 | 1.52M | 1.73 | 11 | 12.3 | 573 | 1.11 | 2.17k | 1.25 | 0 | 0 | 2.05 | 0.822 | 10.6 |
| 460 to 480 | 1.55M | 1.09 | 9.92 | 11.6 | 514 | 1.24 | 2.07k | 1.1 | 0 | 0 | 2.22 | 0.797 | 16.2 |
| 480 to 500 | 1.55M | 0.752 | 7.62 | 9.47 | 514 | 1.22 | 1.86k | 0.905 | 0 | 0 | 2.27 | 0.576 | 10.1 |
| 500 to 520 | 1.53M | 0.78 | 6.59 | 8.58 | 506 | 1.2 | 1.62k | 1.23 | 0 | 0 | 2.15 | 0.631 | 10.5 |
| 520 to 540 | 1.5M | 0.832 | 5.76 | 7.42 | 514 | 1.22 | 1.65k | 1.02 | 0 | 0 | 2.14 | 0.864 | 15.6 |
| 540 to 560 | 1.39M | 2.01 | 7.87 | 11.4 | 496 | 1.25 | 2.07k | 7.14 | 0.05 | 0.05 | 2.8 | 0.735 | 14.6 |
| 560 to 580 | 1.18M | 3.86 | 12.9 | 14.8 | 462 | 1.34 | 1.93k | 6.94 | 9.5 | 0.08 | 4.46 | 0.274 | 5.88 |
| 580 to 600 | 1.58M | 6.11 | 12 | 14.5 | 523 | 1.18 | 2.38k | 1.61 | 6.35 | 0.02 | 3.35 | 0.328 | 5.06 |
| 600 to 620 | 1.57M | 5.12 | 11.1 | 12.5 | 536 | 1.15 | 2.44k | 1.32 | 0 | 0 | 3.01 | 0.462 | 5.67 |
| 620 to 640 | 1.52M | 2.93 | 10.6 | 11.9 | 513 | 1.2 | 2.1k | 0.961 | 0 | 0 | 2.96 | 0.499 | 7.43 |
| 640 to 660 | 1.46M | 1.64 | 10.9 | 13.8 | 521 | 1.22 | 1.93k | 3.3 | 0.00908 | 0.05 | 2.71 | 0.521 | 7.08 |
| 660 to 680 | 1.54M | 1.5 | 10.6 | 12.8 | 487 | 1.26 | 2.12k | 1.67 | 0.0409 | 0 | 2.6 | 0.447 | 5.44 |
| 680 to 700 | 1.55M | 1.89 | 9.47 | 11.9 | 455 | 1.31 | 2.11k | 6.65 | 0 | 0.05 | 2.88 | 0.47 | 6.96 |
| 700 to 720 | 1.54M | 1.72 | 8 | 9.47 | 436 | 1.39 | 1.68k | 1.34 | 0 | 0 | 2.62 | 0.564 | 6.79 |
| 720 to 730 | 1.52M | 0.64 | 3.77 | 8.7 | 393 | 1.53 | 1.77k | 1.02 | 0 | 0 | 3.06 | 0.525 | 6.53 |
