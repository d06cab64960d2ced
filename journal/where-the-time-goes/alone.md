
## ingest

the writers ended up to 4.25 s behind schedule; ack_ms leaves out 29882 batches never sent

The generators' figures.

| row | figures |
| --- | --- |
| appends | nodes_per_s 1.34M, retries 585, batches_held_back 204k |
| ack_ms | p50 2.5k, p99 4.86k, max 7.11k, count 292k |
| merge_lag_s | p50 13.1, max 19.9, end 11.7 |
| pack_lag_s | p50 19.9, max 27.8, end 27.1 |
| tree | nodes 15.3G, live_bytes 1.39T, per_body_byte 1.33 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 12 bench, 43 cores | 5.5 | 7.8 | 0.0 | 7.1 | 79.6 |
| 6 compact, 18 cores | 18.1 | 19.9 | 0.0 | 8.6 | 53.5 |
| 6 ingest, 24 cores | 19.8 | 19.4 | 0.0 | 19.8 | 40.9 |
| 12 query, 48 cores | 0.2 | 2.3 | 0.0 | 4.1 | 93.4 |
| 56 store, 114 cores | 1.4 | 11.2 | 0.7 | 6.2 | 80.6 |

The least time for the work of these 20.0 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 69 | 6 | 2.66 | 0.2 | 0.000667 |
| compact | 238 | 331 | 7.59 | 1.9 | 0 |
| ingest | 250 | 90 | 7.85 | 1.44 | 0.002 |
| query | 0 | 0 | 0.499 | 0.000193 | 0.00133 |
| store | 343 | 474 | 2.51 | 0.292 | 0.628 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 57.5 | 5.15 | 92.7 | 6.73 | 62.8 | 13.3 | 221k | 30.8 | 575 | 41.7 | 7.83 |
| m60/load | 59.7 | 9.77 | 114 | 12.5 | 86.6 | 10.4 | 207k | 50.8 | 573 | 37.2 | 19.9 |
| m58/load | 99.6 | 3.37 | 81.3 | 0.676 | 53.2 | 20.9 | 27.5k | 67.1 | 603 | 5.51 | 2.57 |
| m59/load | 51 | 6.41 | 102 | 8.53 | 67.8 | 11.3 | 383k | 13.7 | 590 | 66.8 | 17 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| archiving | 135 | 0.388 | 0.798 | 0.994 | 0.174 | 21.1 | 23.1 |
| high_level | 2 | 1.29 | 1.58 | 1.58 | 0.157 | 8.51 | 6.35 |
| level_merge | 2 | 0.176 | 0.295 | 0.295 | 0.00228 | 0.0753 | 0.0724 |
| log_merge | 95 | 0.836 | 3.2 | 3.2 | 1.04 | 73.3 | 85.5 |
| low_level | 4 | 2.4 | 3.58 | 3.58 | 0.413 | 88.9 | 4.89 |
| table_merge | 184 | 0.112 | 8.44 | 9.44 | 1.2 | 130 | 130 |

The shares of the lowest level's 4 jobs.

|  | shares | first began, s | half ended | 90% | last | job ended | stolen from the median share, % | from the last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| median | 4 | 0.387 | 1 | 1.75 | 1.75 | 2.4 | 18.6 | 18.6 |
| p99 | 35 | 0.849 | 2.13 | 3 | 3.25 | 3.58 | 43.9 | 20.8 |
