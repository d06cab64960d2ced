# What requests cost

## The problem

At S3's prices a month of one write a second costs $13, and of one read a second $1. Appends of 1.5M nodes/s cost $5,000 to $6,000 a month, and
400 nodes a second nearly as much. The aims were $1,000 and $300, with acknowledgements' p99 at 0.3 s.

`cargo run -p rootline-sim --example bill` counts requests in the simulation, with S3's latencies and production's settings. Unless said otherwise, figures are
single runs of it with 2 nodes of each role. Its load is like `search`: one batch in five forks from a recent one. It spends no time on the CPU.

## Where the money went

| 1.5M nodes/s, 8 partitions | before: a second | $ | after: a second | $ |
|---|---|---|---|---|
| ingest writes slots | 224 | 2,906 | 63 | 813 |
| ingest reads the slot before | 240 | 249 | 69 | 71 |
| compaction probes and reads slots | 857 | 889 | 98 | 102 |
| compaction swaps manifests | 13.5 | 175 | 8.7 | 112 |
| it writes runs | 6.1 | 79 | 6.0 | 78 |
| it reads runs, for merges and the levels | 338 | 350 | 189 | 196 |
| the levels read rows and spans | 226 | 235 | 135 | 139 |
| the levels write and swap | 10.6 | 138 | 10.3 | 133 |
| manifests, descriptors, listings, witnesses, roster | | 105 | | 102 |
| **all** | | **5,126** | | **1,746** |
| the same for 400 single nodes a second | | 4,394 | | 1,119 |

Real processes, on a crowded machine that did not keep the full rate, agree: $3,600 at 0.71M nodes/s before, and $1,320 at 1.16M after.

## The floor

A batch waits for its slot to begin and then for one write, whose p99 is 200 ms, or about 150 with a copy. So a log that answers in 0.3 s needs five or six
writes a second: **about $75 for each busy log**, whatever it holds. Eight cost $600 before anything is merged. So $300 takes at most two or three logs, and $1,000
about four. No interval meets both aims with eight.

## Options for a log

A queueing model of one log with slots of 1 MB, writes only:

| interval, ms | copy at percentile | in flight | $ | p50, p99 in ms | |
|---|---|---|---|---|---|
| 0 | 60 | 1 | 323 | 87, 200 | as it was; now `--commit-interval 0` |
| 0 | 90 | 1 | 236 | 91, 239 | |
| 160 | 60 | 1 | 116 | 137, 257 | |
| 160 | 90 | 1 | 89 | 139, 284 | chosen, with 140 ms |
| 160 | 90 | 2 | 89 | 139, 284 | overlapping slots gain nothing once writes are shorter than the interval |
| 160 | none | 1 | 80 | 140, 324 | |
| 200 | 60 | 1 | 93 | 157, 294 | |
| 600 | 90 | 1 | 24 | 360, 686 | |

The first default was 160 ms: $1,886 and 273 ms in the simulation, before the levels' reads were joined. Real processes had been some 40 ms slower than
the simulation, so it became 140. [Scale](scale-to-0.7.0.md#the-price-of-requests) has the grid of intervals and partitions.

A plain interval would cut a writer that waits for each acknowledgement from 20 batches a second to 7, and save nothing for each batch. A token bucket only
puts that off. So a log looks at whether the second half of its wait gathered anything, and backs off if not. It does not wait on a store that writes in under 15 ms.

| not built | why |
|---|---|
| one object for all of a node's partitions | With 2 ingest nodes it would cost what 2 partitions do, and so save about $600. It needs a second kind of fence, and collection across keepers. Fewer partitions give the same today |
| 4 partitions by default | $1,096. But a stream stays where it was opened, so it would halve what a default tree takes at once. Merges in `scatter` were not measured with 4 |
| waiting longer when slots are nearly empty | It would reach $300 with 8 partitions, by giving the lightest users acknowledgements of a second |
| no read beside the commit | $71, and it is what stops an owner after a restore |

## Compaction

- A merge read each slot's index, heads, bodies and rows apart, after probes that overshot the log's end. Now the indexes come from the owner, and a slot is read once.
- Swaps were copied at the 60th percentile like commits, though no batch waits for them. Now at the 95th. Striking out garbage waits for a swap that is due anyway.
- After three prompt merges, a log under 4 MiB is merged every 10 s. For 400 nodes a second, swaps fell from 12.6 a second to 2.1.
- The levels read over gaps of 1 MiB instead of 128 KiB: 576 reads a second became 323. The CPU that this takes was not measured apart.
- Small runs with no marks are recorded as taken with no job. A tree of 8 partitions with one small append takes 175 requests in all its life.
  Most are the keeper's looks during the 12 s of grace, and the levels' looks at all 8 manifests.

## The tail from its owner

An owner keeps the index and heads of its recent slots, and a reader fetches all that it lacks in one call. Asking for single heads was the other way, but a
warm query node would then call for each of 16,000 blocks a second. A fresh leaf behind 50 slots takes at most 2 reads of the log instead of over 50. One is
the check that the store has the last slot given: an idle owner does not notice a restore.

With real processes on a crowded machine, and the levels up to 28 s behind, a cold fresh leaf still took 184 reads in 7 rounds at the median, and an
older one 84. What the others read was not traced.

A slot that is damaged or deleted in the store is now noticed later, by its merge or by a read of its bodies. Until then answers are whole.

**A key in one round is still not done.** Any two reads that are sent together can be served in the wrong order, around a collection. The owner's word is no
proof, since it may have been replaced. Keeping a tombstone in each slot at which a log once rested would do for idle logs, at one object for good each time.

## Appends that never ended

A resend of 201 nodes in blocks of 2, with no cache and a slow store, was compared one block after another, passed its 20 s, and began again. Comparing 32 blocks
at once cures that case but not its kind: 4,000 uncached parents do the same. A longer deadline fails too, since the client has its own. So after 3 s an
append is moved to a task of its own, under its batch's digest, and the retry joins it. Quick appends pay for no task and no digest.

## Under CPU cgroups

Real processes on 4 cores of a crowded machine, in cgroups of version 1, where sessions have no effect: 150,000 nodes/s from 400 writers, beside 50 queriers
in JSON, for 10 s. The generator had a cgroup of its own. One run each; the machine was quieter for the second column.

| acknowledgements' p99 in ms | before | with the interval |
|---|---|---|
| the whole cluster in one cgroup | 223 | 285 |
| a cgroup for each process | 300 | 281 |
| one cgroup with a quota of 2 cores | 335 | 446 |

A quota stops every thread of the cgroup until its next period, so the last row misses the aim, and only separate cgroups cure that.
None showed the seconds that one session on 32 cores had, so nothing was changed for them. A third of the load on 10 cores had not shown those either:
the full load under cgroups is still to be measured.
