# Ten times the rate, with the shared log

## The question

What limits the shared log and the levels at 15M keyed nodes a second in one tree?

One machine cannot say. The ingest nodes alone need over 30 cores at that rate, the generators about 20, and the stores move over 3 GB/s. What we fear also grows with the
number of machines: owners' calls for parents, a commit's wait for the slowest of many owners, and jobs that leave most compact machines idle. 0.7.0 took 7.3M of the 15M,
with half of its ingest cores idle and a lag that kept rising.

The smallest cluster that could hold the rate has, by 2.5 µs a node and one core of four for the tunnel, 18 ingest machines with 4 cores. Beside them go 12 compact machines,
6 query machines and 12 generators, and 48 stores with one core. The load lasts about two minutes. A third of the nodes are cut off for part of it, since the run is made anyway.

## The first run: 6.5M, and then less

    run.py --role bench ... -- --shard I/14 --nodes 12M --writer-changes 200 --compress --rate 15M --phases rare --matching-keys --seconds 130

The nodes were release builds of `e7eadf4f` with `--memory 8GiB`. There were 14 generators, since they were debug builds; they stayed over a quarter idle. No answer was wrong.

| seconds | nodes/s | what happened |
|---|---|---|
| 0 to 28 | 6.5M | ingest machines were 45% idle |
| 28 to 70 | 4.0M | merges and the levels began to read |
| 72 to 90 | 1.1M | the balancer moved partitions, and one takeover took 12 s. A third of the nodes were cut off at 82 |
| 92 to 102 | 3.3M | with two thirds of the nodes |
| 108 to 136 | **0.4M** | the third had returned. The last takeovers took 33 s |

The levels' lag by quarter was 23, 40, 53 and 54 s, with compact processes at 0.5 to 0.7 of their four cores.

**The first limit was two stores.** Each copy of a log keeps to one store, so that a look at the last slots speaks for all earlier ones. The store was chosen by hash, and 36 copies fell on 48 stores
as they will: two got three each. Those were full at 95 MB/s while a third of the stores took under 15. Their three owners needed 600 to 1,300 ms for a write, and the others 100. In `search`
every writer soon needs a parent from every owner, so all went at that pace.

**Slowness added load.** A query node's reads rose from 400 to 4,000 a second while it answered a quarter as many queries, and the full store went from 500 to 4,300. By the code, a query node gives an owner
80 ms and then reads its log from the store. Takeovers need the same store, which is why they took so long.

| for each node appended | |
|---|---|
| CPU of an ingest process, and of its machine's tunnel | 3.6 µs and 1.7 µs. I had guessed 2.5 and 0.8 |
| bytes that an owner sends | 240: two copies of 72, 17 of hedges, 35 of merges and 46 to other nodes |
| bytes written to the stores, and read | 271 and 166 |
| bytes that the lowest level reads, and writes | 104 and 6.5 |
| bytes in the tree | 85 |

So even with even stores this cluster could not have held the rate. It needs 80 ingest cores, and at 8 ms of CPU for a MB, over 50 busy cores of stores.

| to spread the logs | |
|---|---|
| Each slot goes to another store | Even, but two stores could then go back to an older copy without any look noticing |
| Fewer and larger stores | 30 billion nodes need the disks of over a hundred machines |
| **An owner picks the serial number of its log so that it falls on the store of its rank** | Chosen. It changes no format, and readers need not know |

A listing of a log also went to all 48 stores, which made 2,500 to 5,000 a second in all. It now goes to the one that holds the log.

## The second question

With the logs spread, and with the machines that these costs call for, does the cluster hold 15M nodes a second, and what does the loss of a third cost then? The run to 30 billion nodes should not be begun before
a short one has held the rate. It takes 30 ingest machines and 64 stores with two cores, so that each copy of a log has a store to itself.

## The second run: the rate holds

It had 30 ingest, 15 compact and 6 query machines, 12 generators and 64 stores. Besides the spread logs, the build had compact batches, shared jobs in the levels, and query nodes that wait for a slow owner.
So the gain of each change, and of the larger cluster, is not known by itself. No answer was wrong.

| seconds | nodes/s | median acknowledgement | the levels' lag | |
|---|---|---|---|---|
| 0 to 92 | **15.0M** | about 0.3 s | 26 s, then 37 s at most | The p99 was 2.6 to 3.5 s. It counts from when a batch was due, and one generator lost over half its cores to its host |
| 92 to 98 | 0.9M at the least | | | A third of the nodes were cut off, with the coordinator. Their partitions had moved 3 s after the first announcement |
| 98 to 114 | 9.5 to 17M | | 37 s | The writers stayed 6 to 7 s behind |
| 114 to 134 | **0.7 to 12M** | | 75 s | The third had returned |
| 134 to 140 | 11 to 18M | | | |

Queries had a p99 of 0.44 and 0.61 s in the calm quarters, but single ones took up to 5 s whenever the balancer moved a partition. Ingest processes used 2.5 µs a node, and their machines were 45% idle.
The busiest store took 83 MB/s. Compact machines were 40% idle. Ninety seconds do not show whether the lag stays flat.

**The return costs more than the loss.** The returned nodes got their partitions in one step. Six seconds later the detector suspended six of them for having lost the store, and they came back after
eleven more, so their partitions moved three times. I guessed that their pools still held connections from before the cut. [That was wrong](a-third-lost.md). Listings rose from 400 to 11,700 a second meanwhile.

A history loaded with `--load-rate 15M`, as the run to 30 billion nodes would do it, took 13.2M nodes a second over 36 s, while the first tree's levels were still catching up. Its generators wait for each other at every change of writers.
