# An ingest node in 256 MiB

## The problem

With `--memory 256MiB`, two ingest nodes under 4,000 writers of `search` reached 796 MB each, and one node under `scatter` at full speed 1.15 GB. The budget
is 268 MB. All figures here are single runs of `rootline bench` on 32 cores with a load average of 50 to 150, so only the memory means much.

## Where it was

The first guess was the allocator. It was a part, and the smaller one.

| `search`, peak | MB |
|---|---|
| as it was | 796 |
| no huge pages | 635 |
| 4 threads in place of 32 | 568 |
| both, and freed memory given back at once | 453 |

Heaptrack, on a build with the system's allocator, found the rest. Of 328 MB, 220 were the buffers and state of 6,000 connections, most of them idle or just
refused. In `scatter` another 160 MB were topologies: each stream kept its last batch's until its next batch came.

## What was done

| change | why this way |
|---|---|
| Connections past a share of the budget are **parked**: taken back from hyper between requests | Fewer connections would have had 4,000 writers evict each other, and other nodes, several times a second. Hyper does not say when it is idle, but it polls its timer only while it waits for a head, so the timer is the signal |
| Only so many parked connections wake at once | Nothing else counts them. It was a wrong guess at the cause of a peak of 311 MB, which it did not change |
| An append is charged for its buffers too, and at least 64 KiB | 10 KB were charged. The 311 MB came only with batches just over 64 KiB, which queue to be decoded while they hold twice that in buffers |
| A stream holds its pending blocks weakly | The log holds them until the commit, inside the budget |
| Lookups of parents in the store share one bound | The first bound was the number of reads, 2,048. Most lookups only wait for a shared read, so that was far too few for a burst of cold parents |
| Threads and huge pages follow the budget, and 48 MiB are set aside | |

The first build with these kept to the budget, but its rate fell from 1.5M to 0.22M nodes/s. A refused batch strands those behind it, and they waited 2 s each,
now at 64 KiB, and filled the pool. With a bound on the early batches that may wait, the two nodes take 0.8 to 0.9M nodes/s.

| peak, MB | before | after |
|---|---|---|
| `search`, 1.5M nodes/s offered to two nodes | 796 | 216 |
| `scatter`, `ingest-max` on one node | 1,150 | 242 |
| `search`, `ingest-max`, batches of 8,192 nodes | not run | 157 |

The last column is from before the bound on waking and the last tuning of the charges. The price is speed on so small a node: the 796 MB had carried the whole 1.5M nodes/s.
