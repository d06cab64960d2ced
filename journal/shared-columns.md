# Replies from shared columns, sent oldest first

## The problem
The headline of 0.7.0 was for rare kinds on a tree without keys. With a key on every node and a mix of filters (65% rare kinds, 25% logs,
10% all), in standard Arrow, the p99 at the brief's load was 1.0 s in `search`, 7.3 s in `islands` and 10.9 s in `shuffle`. A profile showed why.
Each filter decoded and compressed its own copy of every span, keys included, and those copies overflowed the cache. The end of a path was encoded
again for every query.

All loaded figures here are from `compare-reads`, on an otherwise idle virtual machine with 32 AMD EPYC cores that also runs the load and the store. It has
20M nodes of history, 1.5M appended a second and 200 queriers. Every answer was checked. Unless a range is given they are single runs, in which 15% is noise.

## The roofline
A reply of the mix has 11 MB. Whatever the format, this machine moves about 7.3 GB/s through its sockets beside the appends: 11 MB in Arrow at 660
to 700 queries a second, 9.6 MB in the compact format at 725, and 48 MB of JSON at 151. In a profile on another machine, two thirds of a query node's CPU was in the kernel. Queriers ask again
at once, so the mean latency is 200 over the rate: **0.3 s, however the node works**. A p99 of 0.3 s is out of reach here without fewer bytes.

## What is stored
Arrow compresses each buffer by itself, so a record batch can be made of buffers from different places. The question was which events to store.

| option | one common kind | all events | events stored | |
|---|---|---|---|---|
| all events together, as in 0.7.0 | decode, select, compress | as stored | once | |
| each kind apart only | as stored | merge and compress | once | not built. Standard Arrow needs a node's events side by side, so the largest reply would be the one that is encoded |
| the same, merged by the client | as stored | as stored | once | not built. It is no standard Arrow, and needs a decoder in every client |
| **both** | as stored | as stored | up to twice | chosen |

A filter with several kinds, one of them common, is still encoded, once. Rare kinds are encoded from the head's digest. Old spans need no
rebuilding: their keys and events are cut out of their messages in the same way.

| cost | 0.7.0 | now |
|---|---|---|
| live bytes for a byte of body: `search`, 6M nodes | 0.98 | 1.03 |
| `islands`, 4M nodes, where every node is on a trunk | 1.60 | 1.90 |
| compaction's CPU there, µs a node | 1.83 | 2.05 |
| one chain of 60,000 nodes with 1 KB logs, MB | 55 | 79 |

## Each change by itself
**Encoding nothing twice, and storing kinds apart.** The new query node on levels that 0.7.0 built shows the first alone. These are from `islands` with 4M
nodes and 8 queriers, on a busy machine, with the cold start included.

| | 0.7.0 | new node, old levels | new node, new levels |
|---|---|---|---|
| a lone cold query for logs, ms | 539 | 425 | 345 |
| MB read for it | 20.7 | 22.2 | 16.6 |
| the node's peak memory, GB | 1.25 | 0.96 | 1.01 |
| CPU ms a query | 12.7 over 2,236 queries | 12.6 over 1,391 | 9.1 over 2,187 |

On the chain of large logs, the first query for logs took 59 ms of CPU in place of 487.

**The others,** each against the same build without it:

| change | shape | without | with |
|---|---|---|---|
| four times the memory for parts lent to sockets, so that none is copied | `search` | 576 queries/s, 15 CPU ms | 662, 13 |
| twice the cache of parts | `islands` | p99 1.77 s, 323 queries/s | 0.91 s, 574 |
| reading events during the descent | `search`, warm and cold p99 | 0.80 s, 0.87 s | 0.89 s, 0.80 s: noise |
| | `shuffle`, cold p50 and p99 | 2.18 s, 2.58 s | 1.78 s, 1.95 s |
| the oldest reply first | `search`, p50 and p99 | 0.23 s, 0.93 s | 0.32 s, 0.54 s |

The first row also gave new entries more of the cache, which was not full. The lent memory was nearly doubled and the cache grew by half, which is what fits the node's budget.

**The queue** was the surprise. With everything cached and sent as stored, the p99 in `search` had hardly moved. All replies took turns alike, so one with all
events took twice as long as the mean, and one that had waited for the store then began at the back. In the order of arrival every class of leaf and filter has the
same p99, within 12%. The price is the median, and some of the rate:

| replies written at once, with 8 threads | queries/s | p99, s |
|---|---|---|
| 3 | 565 | 0.76 |
| 8 | 591 | 0.54 |
| all | 696 | 0.93 |

The node takes twice its threads. That was a guess from these three.

**Small trees,** whose runs are now read whole. A lone path of 2,000 nodes on a node that has just started, as medians of five for each filter:

| | ms | rounds | reads | MB read |
|---|---|---|---|---|
| 0.7.0 | 246 to 299 | 8 to 9 | 66 to 81 | 0.2 to 0.6 |
| all the other changes | 275 to 295 | 8 to 11 | 60 to 64 | 0.2 to 0.5 |
| and whole runs, in a tree that now starts with one partition | 135 to 164 | 5 to 6 | 8 to 10 | 1.0 to 1.2 |

## Before and after
The later column is of a trial build, with one turn for each thread and without the reading of small trees, and has other seeds. The run that should have
compared the finished code with 0.7.0 failed to build it.

| p99 in s, and queries a second | 0.7.0 | after | target |
|---|---|---|---|
| `search`, warm | 1.00 (0.82 to 1.06 in three runs); 541 | 0.54; 591 | 0.3 |
| `search`, cold burst | 0.89 (0.83 to 0.95) | 0.75 | 0.5 |
| `islands`, warm | 7.3; 103 | 0.77; 421 | 0.6 |
| `islands`, cold burst | 3.9 | 1.53 | 1.0 |
| `shuffle`, warm | 10.9; 68 | 2.6; 256, before the queue and the larger cache | 0.6 |
| `shuffle`, cold burst | 5.1 | 1.95, likewise | 1.0 |
| CPU ms a query: `search`, `islands` | 15, 109 | 13, 20 | 7 |

On a busy machine, with one querier and 100,000 appends a second, a fresh leaf took 66 ms at the median in place of 72. A lone cold path took 413, 310 and 377 ms for
rare kinds, logs and all events, in place of 372, 559 and 424. Its rounds did not fall. Rare kinds on a tree without keys took 0.53 ms of CPU in place of 0.59.

## What failed
| tried | result |
|---|---|
| sending without a copy, by `vmsplice` | In a test program the sender fell from 0.32 to 0.23 ms a MB, and the receiver on loopback rose from 0.25 to 0.52. With huge pages the sum was no better either. It may pay on a real network |
| `TCP_NOTSENT_LOWAT` of 128 KiB | 10 to 20% less CPU in that program, and nothing in the benchmark: 602 queries/s against 591 |
| an I/O thread for every core | 667 queries/s against 662 |
| better compression of depths and of the keys' offsets | They take 5.2 of a node's 22.7 bytes, and ZSTD's optimal parser gets them to 2.0. But that takes 420 ns a node in place of 14, and decoding twice as long. No cheap level gains anything. Hex keys are at their 16 bytes |
| holding cached parts from the start, as before | They filled the budget for reading ahead, so the reads for the path's end began only once its trunk was sent. Found by reading, and not timed |
| encoding as soon as a step is read, with its memory held by the waiting future | A deadlock: nothing polled that future while an earlier part waited for the same memory. The job now holds it |
| counting a prefetch as a strand of the query | A body that was read beside its head counted as a further round, so the headers said 10 in place of 8 |
| reading every short span's body beside its head | Short spans of the highest level are columns, so their events were read twice |

## What is left
- **Many lineages overflow the cache.** One takes 24 MB for the three filters, so a node of 4 GiB holds about 50. Routing by trunk would add the nodes' caches up.
- **A cold burst is its rounds and then its bytes,** 0.3 s each. Nothing is sent before the path is proven.
- **Short spans are still rows,** and by estimate are a fifth of what is cached for a lineage whose leaves are spread out.
- **Fresh leaves** wait for the log's tail, which was not touched.
- The lanes and budgets of `query/` are all still there, with one more for prefetching.
