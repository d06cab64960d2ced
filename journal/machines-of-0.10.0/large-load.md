
## load

The generators' figures.

| row | figures |
| --- | --- |
| catching_up | seconds 84.9 |
| appends | seconds 2.33k, nodes_per_s 12.9M, retries 571 |
| merge_lag_s | p50 10.7, max 36, end 0 |
| pack_lag_s | p50 27.8, max 85.7, end 0 |
| tree | nodes 30.2G, live_bytes 2.94T, per_body_byte 1.43 |

When the machines had finished.

| role | half, s | 90% | last | which was | its work to the mean | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bench | 2329 | 2331 | 2331 | m219/load | 0.993 | 23.6 | 543 | 46.4 | 7.52 |
| compact | 2398 | 2414 | 2414 | m208/load | 0.612 | 41.4 | 614 | 50.1 | 41.3 |
| ingest | 2331 | 2331 | 2333 | m176/load | 0.431 | 48.2 | 572 | 30.2 | 18.3 |
| store | 2395 | 2413 | 2417 | m137/store | 1.04 | 23.9 | 557 | 22.5 | 44.6 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 12 bench, 36 cores | 18.8 | 13.8 | 0.0 | 7.5 | 59.9 |
| 26 compact, 104 cores | 28.7 | 30.6 | 0.0 | 8.9 | 31.8 |
| 36 ingest, 145 cores | 11.0 | 17.3 | 0.0 | 10.6 | 61.1 |
| 150 store, 301 cores | 2.4 | 26.2 | 1.4 | 9.5 | 60.5 |

The least time for the work of these 2330.5 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 582 | 2 | 761 | 195 | 0.247 |
| compact | 2189 | 2735 | 1.38k | 423 | 0.29 |
| ingest | 2595 | 662 | 660 | 290 | 0.319 |
| store | 2845 | 4630 | 666 | 124 | 174 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 33.2 | 7.24 | 135 | 18.5 | 56.3 | 14.5 | 360k | 25.8 | 558 | 72.1 | 30.4 |
| m170/load | 39.7 | 17.8 | 164 | 19.4 | 68.3 | 17 | 184k | 71.9 | 591 | 30.4 | 25.8 |
| m179/load | 35.2 | 6.61 | 172 | 31.7 | 60.1 | 14.3 | 255k | 29.7 | 555 | 53.6 | 38.3 |
| m177/load | 35.2 | 7.03 | 159 | 25.7 | 60.2 | 14.7 | 312k | 26.4 | 578 | 64.2 | 34.5 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| archiving | 47.8k | 1.06 | 3.49 | 14.3 | 1.08 | 216 | 238 |
| high_level | 15.8k | 6.16 | 16.8 | 36.3 | 11 | 1.04k | 628 |
| level_merge | 4.88k | 0.159 | 21 | 54.4 | 0.266 | 12.3 | 4.22 |
| log_merge | 48.2k | 0.989 | 4.8 | 15.7 | 2.91 | 141 | 833 |
| low_level | 4.24k | 7.52 | 16.8 | 32.4 | 10.2 | 602 | 563 |
| run_merge | 24 | 1.11 | 3.52 | 3.52 | 0.00144 | 0.506 | 0.51 |
| table_merge | 56.7k | 0.119 | 14.8 | 56.4 | 3.59 | 586 | 565 |
