# Errands: spreading one tree's packing

Packs were replaced in 0.3.0: see [levels.md](levels.md).

## The problem

One node packed a tree, and to do so read all of its runs into memory. That failed in two ways.

- **Many machines.** The packer's link capped a tree at 7M nodes/s, although only a tenth of *search* is trunk ([scaling.md](scaling.md)).
- **All trunk.** In live *islands* at 1.5M nodes/s, pack lag rose by half a second each second, to 64 s after two minutes. A stretch there spans 10 s
  of appends and a slice of stretches under one, so each block was decoded a dozen times.

Merges waited for the packer, so either ended in refused appends.

## Options

Only the last was built.

| | for | against |
|---|---|---|
| A job for each partition | no packer at all | a path changes partition at nearly every block, and a pack needs the address of the one above |
| A job for each window of time, side by side | each node reads only its windows | routes end at a window's edge, so a query's rounds grow with the windows, or the jobs wait for each other |
| A packer for each group of lineages | encoding spreads too | every group needs nearly every block, so reading is multiplied and not divided |
| Tiers fixed at ingest, packs without routes | everything spreads | another stored format, and another round in every query |
| **One packer that sends errands** | reading and decoding spread with the partitions; no format changes; an errand only reads, so any failure is cured by running it at home | encoding stays on one node |

## What was built

1. A merge of the log leaves its heads in that node's cache. They were decoded anyway. At first it did so before it was published, and an independent
   fault run logged a job that gave up on a sound tree: it had climbed a joined block that no manifest had yet.
2. **Climb.** The packer sends each stretch to the partition of its next node, and gets it back where it leaves that partition.
   Eight rounds find 78,000 stretches of *islands* in 0.9 s.
3. **Cut.** A batch of stretches is divided into nine slices. Each block is read and decoded once, and its wanted nodes go into one
   compressed body for each slice. Compression is what lets a batch span seconds.

The old packer knew that an anchor had no pack because its block was still in memory. Judging that by the age of the anchor's run fails after a merge:
by the run's end, old anchors look new and whole paths are packed twice, and by its start, new ones look old. So the packer notes each stream's
first id in the files that it takes in, and forgets those no later than it forgets routes.

## What happened

On 12 cores of a machine whose other 20 were busy, so these show causes and not speeds. [docs/performance.md](../docs/reference/performance.md) has the figures that stand.

| seen | cause | change |
|---|---|---|
| *islands* at 1.5M/s: lag still reached 59 s. For 78,000 stretches, finding took 0.9 s, gathering 4 s and writing 13 s | each slice waited for its uploads, because the next absorbs its packs; and 256 tasks took three waves of reads | files stay in memory until they are durable, and 1,024 tasks. Writing went from about 160 to 125 µs a stretch, on a busier machine and at half the rate |
| *scatter* at 375k/s: a wave of marks made 51 s of lag. Finding, gathering and writing took 3 s each for 78,000 stretches | the steps ran in turn, and marks in order of id lie in one or two partitions, which had four errands each | a batch is gathered while the one before is written, and 48 errands are shared among the partitions in use: 36 s |
| a quarter of the samples in *scatter* were waits for a lock | all errands climbed through the same shard of the head cache | an errand keeps the heads that it has seen. Not timed alone |
| *search* at 3M/s: 1.0 µs of compaction a node | jobs ran back to back, and each read the last 10 s of bodies again for 1.5 s of marks | a job that took long is followed by a rest, up to 6 s from its start. Not timed alone |

The wrong guess was the first row. The dozen decodings had been blamed for the lag, and removing them moved it from 64 s to 59 s. Timing the steps
showed again that writing was the larger part. A node of trunk is now compressed four times: for the shuffle, and for three tiers. That is about
3 µs, of which ZSTD is half. Making tier 1 a plain concatenation of tier 0 would save about a fifth, and cost bytes and a format.

Simulation seed 1436 failed once errands were in. With two marks to a job and 150 ms to a request, the packer had not caught up 90 s after the faults
ended: it was making progress, but errands had added rounds to every job. Two are gone again: a cut rereads the manifest only if a stay does not fit its
block, and the index is written beside the last packs. Any change moves a seed's timing, so that it passes now does not prove this cure.

A lagging packer no longer stops appends. Runs that wait for it are merged once a partition has 64, apart from the packed ones.

## What it broke

Memory for the errands was taken from the merges' share, and tiny blocks were weighed more heavily. At 6M nodes/s that left room for one merge of a log at a time on
a node, and the cluster took 4.5M with a third of its cores idle. Nothing shorter than a long run at that rate had shown it. The released build had the
same limit once it was behind: flat out it took 5.8M, against 5.3M. The log's merges now have two thirds of a larger share.

## What is left

- Live *search* at 6M nodes/s is not steady. Marks are taken 57,000 at a time, but half are repeats, so a job is three half-empty batches, and each reads nearly all
  the job's blocks: 5 s of gathering for 1.3 s of writing. Filling a batch from several rounds should halve that. It needs a bound on stays, which *scatter* has 64 of
  in a stretch. One try, which let a round wait if it had under 8 stays a mark, left the batches as small as before and the lag at 84 s after 180 s, against 95 s.
  The bound was probably too low to take effect. It was dropped.
- Encoding is on one node. Whole groups of slices could be sent out too, since stretches in different trees of a batch's forest do not depend on each
  other. A worker that fails may have left files, so the job would have to die with it.
- Lineages that advance one node in several seconds, as in live *scatter*, have stretches that span minutes. A batch holds seconds. In the benchmark
  all of them reach their anchors together, so packing comes in waves. The guess was that at full size the packer would catch up between them. It does not: 4M
  stretches at about 15,000 a second take longer than the 175 s to the next wave, and lag was 285 s after 311 s. With random timing each block would instead be decoded by about 25 batches;
  that needs a shuffle through the store.
