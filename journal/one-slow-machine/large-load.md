
## load

The generators' figures.

| row | figures |
| --- | --- |
| catching_up | seconds 100 |

When the machines had finished.

| role | half, s | 90% | last | which was | its work to the mean | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bench | 2551 | 2553 | 2556 | m185/load | 0.999 | 14.2 | 604 | 43.1 | 16.3 |
| compact | 2655 | 2658 | 2658 | m240/load | 0.682 | 23.5 | 701 | 55.8 | 47 |
| ingest | 2554 | 2555 | 2556 | m196/load | 1.08 | 5.45 | 660 | 90.2 | 89.2 |
| store | 2651 | 2656 | 2658 | m154/store | 1.31 | 19.9 | 683 | 16.8 | 26.1 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 12 bench, 36 cores | 21.7 | 14.0 | 0.0 | 4.1 | 60.1 |
| 26 compact, 104 cores | 33.6 | 29.9 | 0.0 | 8.0 | 28.6 |
| 35 ingest, 141 cores | 12.7 | 20.2 | 0.0 | 4.8 | 62.4 |
| 150 store, 302 cores | 2.6 | 28.1 | 1.4 | 5.6 | 62.3 |

The least time for the work of these 2555.0 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 538 | 2 | 913 | 197 | 0.791 |
| compact | 2192 | 2697 | 1.62k | 457 | 0.793 |
| ingest | 3188 | 647 | 839 | 401 | 0.768 |
| store | 2837 | 5039 | 785 | 148 | 179 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 30.5 | 10.1 | 163 | 36.6 | 67.8 | 10.1 | 337k | 12.4 | 617 | 91.1 | 112 |
| m216/load | 46.4 | 9.32 | 389 | 133 | 68.3 | 15.7 | 183k | 9.54 | 584 | 41.4 | 28.7 |
| m209/load | 33.9 | 8.47 | 242 | 83.7 | 79.1 | 10.2 | 438k | 4.39 | 541 | 119 | 214 |
| m189/load | 31 | 11.4 | 218 | 60.2 | 83.7 | 8.49 | 531k | 6.88 | 580 | 138 | 217 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| archiving | 45.7k | 1.12 | 6.18 | 25 | 1.28 | 196 | 218 |
| high_level | 15.6k | 6.44 | 22.5 | 90.3 | 12.1 | 938 | 599 |
| level_merge | 4.52k | 0.158 | 20.2 | 96.3 | 0.43 | 18.5 | 4.88 |
| log_merge | 46.3k | 1.75 | 11 | 23.2 | 3.6 | 293 | 785 |
| low_level | 4.69k | 6.73 | 23.2 | 31.9 | 11.5 | 596 | 550 |
| table_merge | 54.3k | 0.124 | 38.2 | 150 | 4.76 | 522 | 506 |
