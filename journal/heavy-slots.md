# Heavy slots, and writers that await their acknowledgements

## The problem

`relay` took 1.3M nodes/s with acknowledgements of seconds. No process was short of CPU, and no commit waited for a merge or for memory.

## The cause

Each of its batches hangs under another writer's last one, so it cannot be sent before that is acknowledged. A batch is due every 250 ms, and the mean acknowledgement took 245 to 283 ms.
Latency is counted from when a batch was due. So the seconds are the generator's backlog, and grow for as long as the run lasts.

A log's slot holds about 3 MB there, which takes 33 ms at the store's 90 MB/s a request.

| the roofline | ms |
|---|---:|
| gather the slot | 23 |
| send it | 33 |
| the slower of two writes | 66 |
| wait for earlier slots | 8 |
| the record, beside the look for fences | 42 |
| **the mean, without hops and parents** | **172** |

A p99 of 0.3 s is out of reach of two owners with such slots.

## The trials

One run each, on 32 cores, without link-time optimization: a load of 4M nodes, then 16 s at 1.5M nodes/s with 200 queriers. The switches are in `heavy-slots/switches.patch`.

| shape | sent twice | nodes/s | ack p50 / p99, ms | mean wait for parents / build / commit |
|---|---|---:|---:|---:|
| `relay` | nothing | 1.25M | 2,752 / 4,341 | 36 / 11 / 236 |
| | nothing, and no queriers | 1.34M | 1,610 / 2,913 | 38 / 5.5 / 221 |
| | looks | 1.29M | 1,898 / 3,462 | 42 / 6.4 / 220 |
| | record and looks | 1.40M | 1,134 / 2,320 | 24 / 7.6 / 212 |
| | the same, with the store in memory | 1.34M | | |
| | the same, at an interval of 100 ms | 1.36M | 1,266 / 2,446 | 43 / 7.9 / 202 |
| `search` | nothing | 1.50M | 221 / 371 | 7 / 7.3 / 212 |
| | record and looks | 1.50M | 207 / 351 | |
| `hubs` | record and looks | 1.50M | 202 / 347 | |
| `beam` | record and looks | 1.28M | 1,472 / 3,052 | |
| `shuffle` | record and looks | 1.01M | 3,328 / 6,476 | 214 / 25 / 298 |

The rates of like runs differ by 0.06M, so only the first and the fourth row are surely apart.

## The decisions

| decision | why |
|---|---|
| A log hurries only while its writers await it: it cuts five slots an interval, and sends its record and looks twice | Sending twice adds about 35% to the commits' requests. In `search` that buys 20 ms, and would pass the budget of $4,000 a month |
| Calls for parents are divided at 1,024 | One call is answered on one thread, and in `shuffle` every parent is another writer's |
| Slots are not sent twice, nor cut by size | Reasoned only: they are the bytes, and the dear requests |

## What landed

The first two decisions are built. **That code has not been timed:** the trials sent twice always, and had neither the five slots nor the divided calls. `comb`, `late`, `slow` and `best` were not run.

## What is left

- `shuffle`'s writers move in lockstep, so its parents are asked for in bursts. That this is the cause was not shown.
- Whether the I/O threads' naps add to the waits: `X_NAPS=0` in `heavy-slots/awaited.patch`, which was never run.
