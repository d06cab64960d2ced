
## load

The generators' figures.

| row | figures |
| --- | --- |
| catching_up | seconds 18 |
| appends | seconds 2.16k, nodes_per_s 6.99M, retries 262 |
| merge_lag_s | p50 8.36, max 18.9, end 0 |
| pack_lag_s | p50 15.6, max 33.3, end 0 |
| tree | nodes 15.1G, live_bytes 1.37T, per_body_byte 1.33 |

When the machines had finished.

| role | half, s | 90% | last | which was | its work to the mean | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bench | 2157 | 2158 | 2158 | m95/load | 0.999 | 16.9 | 567 | 51.5 | 6.91 |
| compact | 2177 | 2178 | 2178 | m90/load | 1.04 | 13.8 | 540 | 52.4 | 8.95 |
| ingest | 2158 | 2159 | 2160 | m58/load | 0.5 | 59.9 | 563 | 29.6 | 7.8 |
| store | 2177 | 2177 | 2178 | m14/store | 0.81 | 36.7 | 528 | 21.1 | 30.4 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 6 bench, 18 cores | 19.9 | 12.6 | 0.0 | 8.1 | 59.4 |
| 12 compact, 36 cores | 22.8 | 23.5 | 0.0 | 9.8 | 43.9 |
| 24 ingest, 97 cores | 8.9 | 13.9 | 0.0 | 10.1 | 67.2 |
| 56 store, 113 cores | 2.2 | 23.4 | 1.6 | 7.8 | 65.0 |

The least time for the work of these 2157.6 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 312 | 1 | 701 | 193 | 0.231 |
| compact | 603 | 1096 | 999 | 340 | 0.261 |
| ingest | 1388 | 389 | 491 | 215 | 0.324 |
| store | 1152 | 1902 | 553 | 126 | 157 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 30.4 | 5.83 | 109 | 7.3 | 55 | 15.3 | 291k | 30.2 | 564 | 57.8 | 10.6 |
| m77/load | 31.7 | 6.46 | 122 | 15.3 | 60.3 | 13.7 | 525k | 20.2 | 531 | 102 | 26.6 |
| m59/load | 32.5 | 6.21 | 121 | 13.4 | 61 | 13 | 477k | 28.1 | 547 | 91.2 | 24.4 |
| m76/load | 31.1 | 5.78 | 117 | 9.28 | 60.8 | 12.8 | 515k | 9.39 | 614 | 105 | 19.8 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| archiving | 25.2k | 0.955 | 2.44 | 5.82 | 0.969 | 122 | 134 |
| high_level | 1.56k | 1.5 | 5.66 | 9.63 | 0.944 | 65.5 | 39.7 |
| level_merge | 891 | 0.168 | 6.35 | 23.6 | 0.0715 | 2.19 | 2.19 |
| log_merge | 25.3k | 0.701 | 2.22 | 5.99 | 1.53 | 72.8 | 443 |
| low_level | 485 | 3.89 | 9.31 | 11.7 | 2.45 | 489 | 30.5 |
| table_merge | 29.8k | 0.109 | 16.5 | 43.8 | 2.84 | 324 | 312 |

The shares of the lowest level's 485 jobs.

|  | shares | first began, s | half ended | 90% | last | job ended | stolen from the median share, % | from the last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| median | 16 | 0.0472 | 2.38 | 3.27 | 3.62 | 3.89 | 10.7 | 20.4 |
| p99 | 93 | 0.484 | 3.67 | 7.08 | 8.33 | 9.31 | 29.7 | 64.6 |
