# Pull against push, in the lowest level

**Pulling ships.** At the usual memory it cost less in every shape, and its lag was as low or lower. At a tenth of that, pushing built 1.6 times as much of `shuffle`, but neither kept up.
The rival is [pull-against-push.patch](rivals/pull-against-push.patch), against commit 8a1665f.

## The problem

The lowest level was the largest cost of the write path. It read 135 to 360 bytes for each appended node to copy 5 to 37, and in `shuffle` and keyed `islands` its lag rose without end.

A stretch of an interleaved lineage takes a while to grow, its **reach**, and meanwhile every block has pieces of such stretches. So a job for W seconds of marks reads about reach + W seconds of
all blocks. Counters on its reads gave this, at an eighth of the load on one machine, with windows of 7 s. Each figure is the nodes in the blocks read, for each node appended.

| shape | heads, for the marks | heads, to climb | bodies | gaps, of the bytes read | bytes a node | µs a node |
|---|---|---|---|---|---|---|
| `search` | 0.7 | 2.0 | 1.9 | 24% | 75 | 0.5 |
| `hops` | 1.1 | 1.4 | 1.3 | 28% | 53 | 1.2 |
| `rerun` | 1.1 | 2.9 | 1.7 | 25% | 86 | 1.8 |
| `shuffle` | 1.2 | **8.6** | 4.8 | 10% | 339 | 3.6 |

Indexes and rows were too little to show. No stretch is copied in vain, nor a dense one: `search` copies a tenth of its nodes, but its paths change writers at every block, so nearly every block has some of them.
Its floor is one read of every body, 28 bytes, and the target of 10 is out of reach for any design that builds from stored blocks. The profile is flat. In `shuffle` decompression is about a quarter of the jobs'
CPU, and compression a sixth.

## Cures for pulling

| change | why | gain |
|---|---|---|
| A climb keeps the parents within each block that it has met, at 2 bytes a node | The first pass meets nearly all shared blocks, and the second needs no more of them than that | heads read to climb: 8.6 to 5.4 in `shuffle`, 2.9 to 1.9 in `rerun`. In `shuffle` 339 to 297 bytes and 3.6 to 3.3 µs |
| Stretches of one path in one job share a copy | Fewer and longer copies, so the levels above copy less. A job that is behind gains most | `rerun`: 1.84 to 1.63 µs, and above it 0.91 to 0.68 µs and 16 to 12 bytes written. `hops`: 1.23 to 1.11 µs, and 1,230 to 770 requests above it |
| Work that is too large is cut by time, unless paths keep to their streams | It was cut by id, so each half read all the blocks. That doubled the reads just when the levels were behind | not measured alone |
| A full window is tried in one part | Its memory was guessed from the blocks, which compress worse than its buckets. Buckets that do not fit after all are gathered again | not measured alone |
| A stream's next block is sought in the same file first | Each block cost a search of the runs and of the archive | not measured alone |

The first two were measured together, in one run of each shape, and each gain is given to the change that can explain it. Neither helps `search`.

## The rival

Whoever merges a log also writes a **spill**: the pieces of all blocks that have two entries or more, in 64 slices by the hash of their upper anchor. A mark carries that hash too. A window is cut
into three shards of slices, for any nodes. A shard's job reads one range of each spill, newest first, until all but 1 in 400 of its stretches have been seen to begin. It takes as many slices at a time as fit
in memory. What the spills lack is pulled, so a lost one costs only time.

Two things were not in the plan.

- **Only the merge can push.** Joining blocks hides anchors, so a compact node that read the run later would give pieces the wrong key. The work therefore falls on the owner, or on the keeper once that is busy.
- **A stretch's two ends need their towers**, and looking those up would read all heads again for each shard. So each node that may become an anchor leaves a note in both stretches' slices.

In a small run it then pulled 17 blocks in all. It served queries during appends in every run below, and the queriers, which check each answer, found no wrong one.
It is a prototype: spills are never deleted, `ROOTLINE_PUSH=3` switches it on, a snapshot's first stretches share one key, and neither the simulation nor `verify` was run on it.

## On separate machines

A quarter of the load: 375,000 nodes/s from 1,000 writers into two partitions, with 12 queriers for rare kinds on paths about 10,000 deep. One ingest machine with 8 cores, one query machine, two stores, and
**three compact machines with one core and 1 GiB each**. Windows were due after 6 s, and as much later for each in work. "A tenth" divides the memory of the levels' jobs, which stands for ten times the rate.
Each row is one run. The compact machines lost 2 to 19% of their time to their hosts, more when they were busy.

Bytes and µs are for each appended node. A level that is behind has written less than the 35 bytes or so that `shuffle` needs.

| shape | design | memory | pack lag by quarter, s | lowest level: read / written / µs | log merge: written / µs | query p99, ms | its reads, p99 |
|---|---|---|---|---|---|---|---|
| `shuffle`, 330 s | pull | all | **44, 52, 59, 60** | 189 / 31 / 2.9 | 50 / 1.1 | 356 | 85 |
| | push | all | 53, 71, 120, 159 | 193 / 22 / 2.2 | 83 / 2.2 | 612 | 175 |
| | pull | a tenth | 52, 124, 179, 237 | 397 / 10 / 2.5 | 51 / 1.3 | 704 | 244 |
| | push | a tenth | 50, 97, 162, 227 | 163 / 16 / 2.0 | 85 / 2.6 | 707 | 229 |
| `rerun`, 220 s | pull | all | **22, 23, 24, 24** | 64 / 27 / 1.6 | 32 / 1.2 | 205 | 19 |
| | push | all | 30, 25, 32, 54 | 91 / 27 / 1.8 | 56 / 2.1 | 219 | 34 |
| | pull | a tenth | **17, 17, 21, 21** | 120 / 30 / 2.5 | 31 / 1.3 | 222 | 36 |
| | push | a tenth | 53, 85, 85, 102 | 49 / 27 / 1.8 | 59 / 2.4 | 258 | 50 |
| `search`, 220 s | pull | all | 18, 23, 20, 22 | 76 / 3 / 0.5 | 30 / 1.0 | 83 | 3 |
| | push | all | 21, 20, 21, 20 | 127 / 3 / 0.7 | 57 / 1.7 | 82 | 3 |
| keyed `islands`, 220 s | pull | all | 33, 41, 82, 89 | 78 / 35 / 2.1 | 55 / 1.7 | 330 | 65 |
| | push | all | 34, 57, 83, 92 | 163 / 27 / 1.6 | 95 / 2.5 | 422 | 90 |

The rows of `shuffle` are of the code that the patch names, but for a few later changes to queries. The others are of an earlier build, before a full window was one part and before the log's merge got cheaper.
In that build `shuffle` rose in all four: to 139 s with pull and 120 s with push, and at a tenth to 186 and 167 s.

In the later one, pushing made the owner so busy that it left most merges to the compact nodes, which fell 57 s behind with those. Pulling left it able to do them all. With spare cores for the merges the two would be closer.

## Why pushing lost

- **It does not read once.** The plan said 42 bytes at any reach. But a shard's stretches end at all times, so each window reads the whole reach of its slices again, just as a pull does of the blocks.
  Pushing only makes W free of memory, and the target for the lag bounds W long before memory does.
- **It is one more copy of every node**, dead ends too: 0.7 to 1.4 µs and 24 to 40 bytes written, on the machine that has least to spare.
- **It parts a path's stretches**, so they cannot share a copy, and queries and the levels above make more reads.
- At a tenth of the memory it takes one slice at a time, and waits for the store. `rerun` left the machines 40% idle then, so a better prototype would do better there.

## What is left

**The lag is not flat over 12 minutes.** The same machines with the default windows of 3.5 s, pulling, one run each. The compact machines were 3 to 16% idle, and lost 11 to 16% to their hosts.

| shape | pack lag by quarter, s | lowest level: read / written / µs | levels above | query p99, ms |
|---|---|---|---|---|
| `shuffle` | 54, 85, 114, 109 | 218 / 35 / 3.3 | 5 / 1 / 0.1 | 564 |
| keyed `islands` | 51, 102, 162, 235 | 105 / 33 / 2.2 | 34 / 18 / 0.7 | 807 |

`shuffle` levels off, but its paths are so slow that level 10 has hardly begun, and that will add to the load. Keyed `islands` is short of CPU: it reads each block under twice, and still falls behind by a third of a second
each second. In both, some jobs took twice or three times as long as their like. Probably a node had claimed a second full window, which then waited for the memory of the first.

**Slow interleaved lineages that change writers still need memory in step with the rate.** Pulling costs (reach + W) / W, and with k compact nodes in turn the lag is up to (k + 1) W. So more machines lower the
lag of `shuffle` only by reading more, and a tenth of the memory does not hold it. Shapes whose lineages keep to their writers are cut by stream, and have no such limit.

Reasoned, and not built:

| idea | would give | for |
|---|---|---|
| Spills sorted by the time of the upper anchor, with marks held until most of that time's have come | each piece read once | a time in every entry, and a lag as long as the spread of the stretches' durations |
| Buckets that wait in the store | windows about twice as long in the same memory | a lag twice as long |
| Anchors at the same moments in all paths | each block read about once | a whole reach in one job's memory |

## Wrong guesses

- That a compact node could push from the runs, and spare the owner.
- That pushing would clearly win at a tenth of the memory. It reads much less there, but on these machines the CPU of its extra copy took most of that back.
- That `search` copied what nobody needs.
