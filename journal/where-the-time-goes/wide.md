
## ingest

the writers ended up to 7.25 s behind schedule; ack_ms leaves out 54921 batches never sent

The generators' figures.

| row | figures |
| --- | --- |
| appends | nodes_per_s 1.3M, retries 200, batches_held_back 201k |
| ack_ms | p50 2.16k, p99 6.74k, max 9.8k, count 282k |
| merge_lag_s | p50 14.3, max 20.6, end 14.3 |
| pack_lag_s | p50 19.2, max 29.6, end 19.2 |
| tree | nodes 15.5G, live_bytes 1.41T, per_body_byte 1.33 |

Percent of the cores' time. `sending` is the kernel and every other process, tunnels included.

| machines | computing | sending | disk | stolen | waiting |
| --- | --- | --- | --- | --- | --- |
| 12 bench, 42 cores | 6.1 | 7.0 | 0.0 | 12.6 | 74.2 |
| 6 compact, 18 cores | 12.6 | 14.9 | 0.0 | 9.0 | 63.5 |
| 18 ingest, 72 cores | 9.4 | 12.0 | 0.0 | 14.4 | 64.2 |
| 56 store, 113 cores | 1.4 | 11.1 | 0.7 | 7.1 | 79.7 |

The least time for the work of these 20.0 s, if it were spread evenly.

| role | sent, MB/s | received | by cores, s | by links | by disks |
| --- | --- | --- | --- | --- | --- |
| bench | 67 | 5 | 2.63 | 0.191 | 0.00167 |
| compact | 146 | 237 | 5.51 | 1.36 | 0 |
| ingest | 295 | 98 | 4.28 | 0.564 | 0.00289 |
| store | 250 | 406 | 2.5 | 0.25 | 0.656 |

What a commit waits for, in ms, and the slowest owners.

| owner | gather | encode | write | order | look | record | nodes/s | stolen, % | yardstick, µs | sent, MB/s | resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 75 | 5.31 | 92.3 | 6.28 | 59 | 15 | 86.4k | 35.9 | 581 | 19.6 | 5.46 |
| m59/load | 51.4 | 17.1 | 116 | 14.7 | 89.8 | 8.45 | 418k | 18.6 | 570 | 102 | 36 |
| m60/load | 56.1 | 7.46 | 114 | 11.2 | 83.4 | 9.32 | 173k | 35.9 | 639 | 36.9 | 8.88 |
| m58/load | 105 | 2.8 | 89.1 | 0.768 | 49.8 | 20.8 | 27.6k | 65 | 596 | 6.47 | 2.04 |

The jobs.

| job | count | median, s | p99 | longest | cores | read, MB/s | written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| archiving | 204 | 0.321 | 1.24 | 1.85 | 0.197 | 22.9 | 25.2 |
| high_level | 1 | 0.312 | 0.312 | 0.312 | 0.000798 | 0.0388 | 0.0138 |
| level_merge | 1 | 0.101 | 0.101 | 0.101 | 0.000442 | 0.0103 | 0.00999 |
| log_merge | 73 | 1.15 | 4 | 4 | 1.24 | 47.2 | 96.9 |
| low_level | 3 | 3.73 | 5.47 | 5.47 | 0.399 | 84.9 | 4.86 |
| table_merge | 280 | 0.106 | 1.2 | 5.71 | 0.697 | 72.5 | 70.3 |

The shares of the lowest level's 3 jobs.

|  | shares | first began, s | half ended | 90% | last | job ended | stolen from the median share, % | from the last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| median | 10 | 0.522 | 2.12 | 3.36 | 3.6 | 3.73 | 10.3 | 10.3 |
| p99 | 36 | 0.531 | 2.26 | 3.46 | 4.22 | 5.47 | 25.7 | 47.9 |
