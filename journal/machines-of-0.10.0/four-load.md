
## load

The generators' figures.

| row | figures |
| --- | --- |
| catching_up | seconds 38 |
| appends | seconds 862, nodes_per_s 4.76M, retries 42 |
| merge_lag_s | p50 7.57, max 30.9, end 0 |
| pack_lag_s | p50 20.4, max 59.8, end 0 |
| tree | nodes 4.11G, live_bytes 366G, per_body_byte 1.31 |

When the machines had finished.

| role | half, s | 90% | last | which was | its work to the mean | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bench | 861 | 863 | 863 | m80/load | 1 | 39.3 | 672 | 52.1 | 60.7 |
| compact | 882 | 896 | 899 | m71/load | 0.685 | 56.5 | 695 | 39.8 | 49.6 |
| ingest | 861 | 862 | 864 | m60/load | 0.51 | 43.4 | 698 | 37.2 | 14.4 |
| store | 893 | 898 | 901 | m41/store | 0.565 | 47.9 | 623 | 13.4 | 23.6 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 4 bench, 16 cores | 22.7 | 11.4 | 0.0 | 18.5 | 47.3 |
| 10 compact, 40 cores | 23.3 | 20.8 | 0.0 | 13.8 | 42.1 |
| 13 ingest, 52 cores | 11.7 | 17.5 | 0.0 | 12.6 | 58.2 |
| 53 store, 107 cores | 1.8 | 20.6 | 1.3 | 11.8 | 64.6 |

The least time for the work of these 861.8 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 217 | 1 | 294 | 80.6 | 0.587 |
| compact | 601 | 802 | 380 | 119 | 0.53 |
| ingest | 977 | 269 | 252 | 112 | 0.459 |
| store | 815 | 1488 | 193 | 41.7 | 56.9 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 33.3 | 9.61 | 131 | 14.8 | 53.8 | 14.7 | 364k | 29.9 | 662 | 75.2 | 34.7 |
| m66/load | 35.3 | 11.9 | 177 | 24.6 | 61.1 | 14.7 | 279k | 45.6 | 663 | 59.1 | 35.1 |
| m67/load | 34 | 11.9 | 153 | 15.4 | 58.3 | 16.2 | 189k | 53.7 | 612 | 40.1 | 27.3 |
| m64/load | 33.6 | 10.3 | 155 | 17.1 | 58.4 | 14.5 | 258k | 47.3 | 690 | 55.7 | 35.8 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| archiving | 6.97k | 1 | 4.89 | 9.76 | 0.534 | 79.6 | 87.9 |
| high_level | 1.53k | 4.89 | 22.1 | 39.4 | 2.57 | 282 | 102 |
| level_merge | 622 | 0.176 | 17 | 42.9 | 0.183 | 5.6 | 1.5 |
| log_merge | 7.03k | 0.735 | 3.87 | 13.7 | 1.18 | 41 | 305 |
| low_level | 577 | 5.94 | 22.6 | 29.9 | 4.5 | 224 | 209 |
| table_merge | 8.06k | 0.116 | 9.19 | 43.6 | 1.22 | 157 | 150 |
