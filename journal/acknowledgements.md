# Acknowledgements beside queries

## The problem

4,000 writers send 16,000 batches a second, and 200 queriers take all the CPU that is left on the same 32 cores. The
acknowledgement p99 should be 300 ms, of which the store's own latency takes about 220. It was 3.5 s beside all-event
queries and 8.2 s beside JSON. A third of the load on 10 cores did not show it (255 ms); 700,000 nodes/s there did.

## Where the time went

Timers around each step, on 32 cores beside JSON queries, in ms. The second column is the cure that was chosen.

| step: p50, p99 | as released | store and ingest in their own sessions |
|---|---|---|
| the generator holds the batch for its parents | 2,940, 6,685 | 7, 64 |
| receive and decode | 0.1, 6 | 0.1, 1 |
| one call to the parents' owner | 54, 727 | 3, 18 |
| wait for the stream's turn | 0, 1,148 | 0, 0 |
| build | 0.1, 4 | 0.1, 1 |
| assemble the slot | 0.8, 181 | 0.5, 5 |
| PUT, as the ingest node sees it | 91, 1,134 | 49, 146 |
| the store's `fdatasync` | 3.5, 21 | 2.4, 18 |

No step was slow in itself. Every step that had to be woken was. By `/proc/PID/task/*/schedstat`, the ingest threads ran on
4.4 cores and waited for 10.6, while the query threads, at nice 8, still got 7.5. A thread waited 2.5 ms on average for a
core, with requests queued behind it, and a commit is many such hops. Two things then multiply the delay. Past 0.5 s writers
wait for their parents, so lateness adds up from batch to batch. Past 0.7 s a lookup gives up on the owner and reads the store.

## What was tried

Acknowledgement p99 in ms beside JSON queries, one run each. The 10 cores had 700,000 nodes/s and 100 queriers.

| | 32 cores | 10 cores | |
|---|---|---|---|
| as released | 8,854 | 855, 1,255 | |
| no page purging in the allocator | 5,339 | | page faults were a wrong guess |
| 6 I/O threads for each ingest node | 4,391 | | |
| `sched_yield` made a no-op | | 1,088 | so was yielding in contended locks |
| a time slice of 0.5 ms for ingest and store | | 1,098 | 739 with the row above |
| Tokio polls I/O every 2 tasks | | 1,246 | |
| commits on a runtime of their own | | 1,273 | the lookups still waited |
| queries at nice 19, compaction 5 lower | | 1,349 | queries still got 1.9 cores, against 2.2 |
| ingest and store at nice -10 | | 1,090 | needs root |
| queries and compaction in `SCHED_BATCH` | | 1,417 | |
| queries in `SCHED_IDLE` | 466 | 826 | query p99 rose to 2.3 and 2.5 s |
| queries and compaction in `SCHED_IDLE`, commits on their own runtime | | 221 | query p99 2.0 s; any busy program would starve both |
| few I/O threads for each query node (4, and 1) | 1,105 | 307 | on 10 cores a third fewer queries |
| **ingest and store in their own sessions** | **301** | **291** | about as many queries as before |

Why niceness does so little on this kernel (7.3) was not found. Sessions work because Linux shares the cores between them
first. They need no privilege, and starve nobody. They do nothing where a CPU cgroup or a setting turns autogroups off, and
that case was not measured.

A process in its own session no longer dies with its starter's process group. A parent-death signal would have ended it
with the starter alone, but a cluster is meant to outlive a killed `rootline up`. So it watches a pipe that the starter and the
other nodes hold. That also replaced the signal mask that kept Ctrl-C from the store.

Eight I/O threads for each query and ingest node, not 32, then took the JSON query p99 from 996 and 805 ms to 637 and 611.

## The result

0.1.0 and `ef37eeb` took turns on 32 quiet cores, three times, built without link-time optimisation. The trees had 100M, 60M and
20M nodes, and 10 s were measured. The generator was `ef37eeb`'s, whose checking takes only idle cores. In the last row it
was 0.1.0's, which checks at normal priority, in another session than `rootline up`.

| p99 in ms | acknowledgements before | after | queries before | after |
|---|---|---|---|---|
| `search`, all events | 780, 342, 525 | 239, 230, 233 | 699, 539, 567 | 489, 446, 453 |
| `search`, JSON | 2,018, 1,277, 2,204 | 239, 255, 276 | 1,657, 814, 1,499 | 688, 614, 657 |
| `islands`, JSON | 829, 313, 454 | 222, 233, 225 | 1,430, 1,224, 1,314 | 929, 947, 947 |
| `scatter`, all events | 5,567, 1,656, 2,546 | **789, 1,069, 815** | 811, 888, 817 | 558, 622, 495 |
| `search`, JSON, against `up` | 5,436, 2,414, 2,922 | 276, **315**, 262 | 988, 1,880, 1,555 | 405, 531, 389 |

`scatter` still misses. Its appends take 7.5 cores, and writers fell behind near the end of each run. Capping the ingest
nodes' threads was probably a mistake. Three earlier runs without that cap gave 275, 432 and 274 ms, each with other settings for
the query nodes. On 10 crowded cores, 4 threads gave 1,716 and 488 ms, and 10 threads 554 and 252. So only query nodes keep the cap.
The table was not measured again; one earlier run with those settings gave 256 ms for `search` in JSON.

## The CPU for each batch: not cut

The aim was half. Appends alone took 4.06, 3.98 and 4.16 cores before, and 4.44, 4.28 and 3.92 after: about 260 µs a batch.

The profile is flat: the kernel 21% (half of it waking threads), zstd 19%, allocation 13%, Arrow and its headers 7%, HTTP 7%.

| tried | result |
|---|---|
| remember the last schema, check events once, reserve buffers | kept, since it is work avoided, but the gain is below the noise |
| a 4 KiB hash table for zstd on small inputs | zstd's share stayed at 19%; dropped |
| jemalloc | 4.2 cores against 3.4, in one run each |
| fewer I/O threads | 2 of 10 saved 21%; 8 and 4 of 32 saved nothing |

Not tried: leaving log slots uncompressed. It would save the 19%, but double the bytes of every commit, and a block that no
merge joins would stay that large.

## One stream's batches

A batch held its stream's turn while it looked up parents in its own stream and while it was compressed. Now committed
parents are looked up before the turn, and the log takes an entry that is still being encoded. The order is fixed when it is
queued, so seals, barriers and callers that leave need no new rule. Small batches are still encoded at once, so that no slot
waits for another thread because of them.

Loading `scatter` through one stream on 10 cores (`--nodes 8M --writer-changes 20`) went from 1.33, 1.43 and 1.64M nodes/s
to 3.02, 2.69 and 3.61M. The later build also had faster decoding of ancestries. With 300 writer changes and 5M nodes the
load reached only 0.8M.

## Scatter: the cache spared the wrong heads

Appends alone in `scatter` still had a p99 of 1.8 s, and 2.6% of parents came from the store although each was under 3 s old. Heads there are 14 KB, so the
cache holds about 8 s of them. The clock spared every head that had been used once, and in `scatter` such a head is never used again. That halved the time
that a new head had. With three uses needed to be spared, no parent came from the store, and the p99 was 222 ms (one run each, on 26 shared cores).

## Lineages that change writer after every batch

The `relay` shape makes every parent another writer's, from the batch before. A batch then cannot be sent until the last is acknowledged, so 1.5M nodes/s
needs a mean acknowledgement under 250 ms. The floor is the rest of the slot being written and one more write, about 80 ms, and one call between owners.

It reached 0.62, 0.86 and 0.74M nodes/s on 3 cores. A node had one call for ancestries in flight to each owner, and an owner answers a call on one thread, which
looked like the limit at 375,000 ancestries a second. Now a call leaves every 2 ms, up to 16 at once. One run then gave 0.93M. The load average was 85 to 170 on
32 cores in all four, so this proves neither the cause nor the cure, and the target is not shown to be met.

A batch of `search` has a floor of about 50 µs, by estimate: 15 for the socket, 20 for zstd on 7 KB, and 15 to decode and hash it. That is 0.8 cores at 16,000 batches
a second. On a crowded machine it took 2.5 to 3.1 cores, and 0.2.0 took 2.4 to 3.4, so boxing the rare paths and pacing the calls gained nothing that shows. The
profile is still flat: zstd 20%, the kernel 18%, allocation 12%, the cache of heads 4%. Decoding one batch from Arrow makes about 60 allocations. Compressing once for a
slot was not built: a block must stay readable alone.
