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

## 0.10.0: the program had outgrown its allowance

`a_small_ingest_node_stays_within_its_memory_under_overload` saw 273 MB. The suspects were what ingest had just gained: labels, the depths of old parents, packed
key rows and doubled requests. That guess was wrong. Heaptrack found 129 MB, of which labels were 1, and the other three did not show. About 50 were connections, and
47 were parents, heads and recent slots, near their shares.

The 48 MiB that were set aside were meant for the program and the sockets. But the program's pages alone are 60 MiB, and over 70 in a development build with SQL. And the
pool of appends took its quarter of the whole budget, as if nothing were set aside.

These are runs of that test's command, each beside one of the old build, at a load of about 220 on 32 cores. The old build had SQL and the new ones had not, so compare the
anonymous memory: 256 MiB leave about 183 for it.

| | anonymous peak, MiB | thousand nodes/s, and the old build's beside it |
|---|---|---|
| as it was, nine runs | 176 to 193 | |
| 112 MiB set aside, at most half, from the engine alone | 149, 167, 168 | 1 (2), 49 (91), 61 (74) |
| the same from the pool too | 139, 139, 140 | 64 (89), 78 (90), 77 (99) |
| **chosen:** 48 as before, and 64 more from both, phased in from a budget of 128 MiB to 256 | 149, 148, 143 | 73 (84), 68 (82), 86 (128) |

The first two ways cost a node of 64 MiB two fifths of its appends, in `queries/small_memory_is_neither_kept_nor_refused`. That would also have hidden the next bug, by
lightening its load. The price of the chosen way is 13 to 33% of the rate of an overloaded node of 256 MiB. One of 4 GiB gives up under 2% of its budget, and was not timed.

### A compact node in 64 MiB

That script saw a compact node take 79 to 88 MiB, where the earlier levels took 46. At the peak, one merge of runs held an output of 26 MB and 19 MB of reads, and all jobs of
the levels had 20 MiB. A merge was cut into jobs of 192 MiB whatever the node's memory, and a job that needed more than it could reserve just took the most that it could.
Now a job's input is at most a sixteenth of the budget, which changes nothing from 3 GiB up. The peaks are 59, 52, 56 MiB, for as many nodes.

The node that plans a merge cuts its jobs. So a small compact node among large ones can still claim a job that is too large for it. Ranges would have to be split when they
are claimed.
