# What a rare-kind query costs its node

## The floor
A path of 370,000 nodes in rollouts has about 12,000 runs of ids and 3,700 faults. At 5 bytes a run and 35 a fault that is 0.19 MB, where 0.2.0 sent
1.5 MB. Writing 0.2 MB to a loopback socket took 0.10 ms in the profile, and nothing else has to grow with the path. The target, a third of 0.2.0's CPU, is about 0.3 ms.

## The format
| option | verdict |
|---|---|
| varints of our own | the smallest, but Python would need a loop for each run, or native code |
| Arrow's run-end encoding | ids in a run differ, so it needs a derived column anyway |
| **an Arrow stream of runs** | pyarrow expands it in about 30 calls for any length, and both clients' framing and caches serve as they are |

Only the last was built: 0.19 to 0.21 MB, and up to 0.30 MB while appends run. Each batch costs about 700 bytes of framing, which is the likely cause
of that rise, since lagging levels give many small spans. Replies with all events stay in standard Arrow, in which the largest spans are stored.

Python's CPU for one path of 400,000 nodes:

| ms | no cache | its trunk in the client's cache |
|---|---|---|
| standard Arrow | 15 to 17 | 4.4 to 5.6 |
| compact, keeping runs and expanding each reply | 12.5 | 10.3 |
| **compact, keeping expanded batches** | 14 | 2.5 |

The first version was slower than what it replaced, on the commonest pattern. Without the cache the format saves Python little: building 400,000 rows is the cost.

## The node
The guess was that an eighth of the bytes would give most of the gain. It gave a fifth, from 0.78 to 0.61 ms. The profile was flat: 29% to find about
fifty spans and ten blocks, 29% on the compute threads to decode those blocks' digests and encode them, 17% in the socket, and the rest passing parts on.

No one of those was worth a factor of three, but nearly all of it is the same for relatives. So replies are cached in segments between the links of the
leaf's tower, which cost no lookup to name. Segments that ended only at stored levels left about nine blocks to each query, and a quarter of the CPU on
the compute threads; they now end three levels lower. A first version used a thin entry's base only if it was cached, so cold queries recorded nothing.

CPU of both query nodes for each answer, in ms. The two builds ran at the same time, once each, on 32 AMD EPYC cores with a load average over 100. The nodes
got under a core each, so following the log and warming up weigh far more than on a quiet machine. Every answer was checked.

    rootline bench --shape SHAPE --nodes 6M --writer-changes 100 --seed 93 --writers 1000 --rate RATE --phases rare --warmup 8 --seconds 8

| | 0.2.0 | now | gain | reply, MB |
|---|---|---|---|---|
| `search`, no appends | 0.99 | 0.20 | 4.8 | 0.21 |
| `search`, 300,000 nodes/s | 1.33 | 0.67 | 2.0 | 0.30 |
| `islands`, the same | 1.50 | 1.02 | 1.5 | 0.19 |
| `scatter`, the same | 2.39 | 0.73 | 3.3 | 0.21 |

A small tree favours segments, since more leaves share each link. The runs with appends were not profiled.

In the same runs, 200 cold queries for all events on `islands` had a p99 of 4.6 s and no retry, against 6.6 s and 15 retries.
