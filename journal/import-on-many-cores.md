# An import on many cores

## The problem

An export of 3.1 million nodes of `search`, in Parquet, took 7 µs of CPU a node on a busy machine, nearly all on one thread. ZSTD of the temporary files had 38% of that, and clearing new pages for the sorts' buffers 11%.
Nothing else had over 7%. So no one fix could give the target of 2 million nodes a second.

## Options

Only the last was built. The figures of the others are estimates from that profile.

| option | why not |
|---|---|
| No compression | It saves two fifths, but `TMPDIR` would need several times the file |
| A pipeline: read, merge and compress on threads of their own | The stages still follow one another, each on one core: about 400,000 nodes a second |
| A join by birth for exports alone, as [births.md](births.md) proposes | It alone bounds the memory. But it is a second copy of every check on a node's rows, and edge lists gain nothing |
| **Cut the sorted names into spans, one for each thread** | Chosen. The checks and the order of the nodes stay as they were |

A run notes its key every 124 KiB, so a thread can begin anywhere. Gathering, linking and placing each take a span. A child's number is not known while its span is gathered, so it is written as the span and a count within it.
That spares a pass that would only count. Errors are taken in the order of the spans, so the first is the one that a single thread finds. A test compares both.

- Parquet is read by row groups. The clones of a `File` share one position, so each thread reads by offset.
- Eight batches in flight allow 650,000 nodes a second at 0.2 s each. There are now up to 32, and they are encoded aside.
- Nothing in the comparison with saved nodes has changed. A node still goes by its birth, and never by its look.

## Results

**It has not been timed on a quiet machine.** These are all the runs of release builds, on 32 cores with a load of 80 to 120, into a local cluster with the `s3` profile. The file has 8 row groups.

| 3.1 million nodes | s | CPU, s |
|---|---|---|
| before | 26.5; and 37.5 under `perf`, with a load of about 60 | 19.9, 21.7 |
| after | 10.6, 14.0, 14.4; and 16 under `perf` | 20.9, 21.3, 23.9 |

That is 215,000 to 294,000 nodes a second, against 117,000. **The target of 2 million is missed.** The parts were not measured apart. In the fastest run, reading took 2 s, and gathering and linking 1 s each. Sending began at 8 s.

In the profiled run the busy machine gave the threads 2 to 5 cores. Then the process used no CPU for 4 s, before it sent. The requests that create the two trees, open the streams and write the record lie there, one after another. Look at those first.

At 7 µs a node, 2 million a second need 14 cores that are busy all the time, so the stages on one thread must go too.

## What is left

- **Memory is not bounded.** An export still takes 112 bytes a node, and [births.md](births.md) still has the way.
- CSV and JSON are parsed on one thread.
- The order, the record and the merge that feeds the batches take one thread each, and all nodes go into one stream and so one partition.
- An import into a tree that has nodes compares on one core.
