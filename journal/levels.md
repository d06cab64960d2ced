# Levels in place of packs

The rivals that were built beside this design are in [levels-against-windows.md](levels-against-windows.md).

## The problem

One node built all of a tree's packs, because a pack held the addresses of those above it. At 1.5M nodes/s its lag rose without end in
*rerun*, *shuffle* and *scatter*, and more machines did not help. The user had also asked for a skiptree whose levels are sorted files.

## What had to go

**Addresses in routes** were the one thing that made a pack wait for another. A row now names the spans above it by node, and a query
looks those up. That costs rounds: two for a table lookup, where a route cost none. Three things win most of them back. The leaf's tower
names a node in every level, so the levels are asked side by side. A row's links are a tower too, so a level is descended in a
logarithmic number of steps. And rows are sorted by cell, so those steps mostly hit one page.

**Lots** went with them. A node's level decides which spans exist, so any two jobs agree without talking, and a span that is built twice
is merely wasted.

## Choices

| question | options | chosen, and why |
|---|---|---|
| Which levels | 5, 8, 11, 14 as proposed; 8, 10, 14 | Each level is another copy and about 1 µs a node. Anchors do the work of level 5 better: they cut by blocks, so the part of a path below its first span has a bound where random levels give a geometric tail. So level 8 also holds the anchors |
| Push or pull | Shuffle pieces to the worker of their cell; or let a job pull the blocks that its marks need | Pull. It touches only trunks, which are 16% of *search*, has no hot cell, and keeps no state. Its price is [below](#slow-paths-are-read-many-times) |
| Unit of work | cell, partition, window of time | A path changes partition at nearly every block, and one cell had 97% of *rerun*. Windows are even in every shape |
| Jobs that need earlier jobs | wait; leave a hole; build what is missing | All three in turn. An upper job is not due while an earlier lower one runs, which is only for economy. If a row is still missing, it builds that span itself. Holes alone would have been common during a fast load |
| Spans in the tables or beside them | | Beside. Merges then move 70 bytes for each span, not 2 KB to 400 KB. Inline spans would have made a cell contiguous, which on paper saved only two thirds of the upper jobs' reads for three to four more copies of every byte |
| The cell of a promoted node | its ancestor's, or its own | Its own. Then any link of a tower has a key that follows from that tower alone |
| Prefetching a cell's rows | | Not built: a first run took 5 rounds and 39 reads without it |

Asking whether a span exists is the one step that could grow with a tree's age: ids are spread over all of a table's deep files, so
every job would read every filter. Nodes from recent files are therefore sought only in a table's young runs and first level.

## What happened

The first version ran *search* at the first try: lag 4 to 7 s, and 39 reads in 5 rounds for a cold query. The rest was harder. These
runs were on separate virtual machines with 4 cores, at 1.5M nodes/s with 40 queriers, one run each. A compact node there reads about
300 MB/s at most, and some pairs of machines move only 50 MB/s. Lags are the most in each quarter.

### Slow paths are read many times

In *shuffle* a stretch of 72 nodes takes 31 s and is marked 10 s later. Random timing spreads that to about 70 s. A job for W seconds of
marks therefore reads 70 + W seconds of blocks, and the heads, which are as large as the bodies there, more than once.

| version | compact nodes | seconds | lag | bytes read for each node, by all roles |
|---|---|---|---|---|
| windows of up to 8M nodes, four passes over heads | 3, with 5 stores | 150 | 29, 52, 92, 126 | 610 |
| up to 35M nodes, two passes | 3, with 12 stores | 240 | about 50, then up to 110 | 665 by the compact nodes |
| the same | 6 | 600 | 39, 61, 81, 108 | 1,180 |
| windows spaced out, and upper jobs waiting for slow paths | 6 | 300 | 35, 39, 52, 45 | 690 |
| paced commits, gaps of 1 MiB read over, and 200 queriers in place of 40 | 6 | 600 | 48, 87, 97, 113 | not counted |

- **Larger windows.** Payloads are dealt into buckets and kept compressed, so a job holds 36 bytes a node in place of 130. A node runs
  one such job at a time, so windows grow by themselves when it is behind.
- **Work expanded to fill six nodes.** A job cost 15 s whatever its size, and each idle node started another. Windows now wait longer the
  more of them are in work.
- **Upper jobs came four times too often.** They are due when some path has gained a span's length. But every window holds whole
  stretches of some paths, however slow, so their length said nothing of speed. Level-10 jobs grew from 48 to 148 s for the same output
  as the history that they had to read grew. A path's gain now counts only below its first anchor in the job.
- **One late read failed a whole job.** Bulk reads now have four times the deadline, and fewer bytes are in flight.

With six nodes and that last version, over 300 s: *sleepers* 18, 29, 50, 50; *scatter*, whose four million lineages reach their anchors
in waves, 53, 75, 34, 77; *rerun* 16 to 18 s at the end.

The last row is **not flat**, and ingest reached 1.22M nodes/s in it against 1.38M in the row before. Three things changed at once, so the
cause is open. Paced commits slow writers that wait for one another's nodes, and wider gaps cost the bandwidth that these jobs lack.

The wrong guess was the reach. On paper it was 35 s and the heads a third of a block, which gave 190 bytes a node; it was twice that.
A second wrong guess was that the first cluster was short of CPU. Its compact nodes were half idle, and waited for their slowest link.

Pulling costs (reach + W) / W, and W is bounded by memory. So at ten times the rate these shapes need ten times the memory on each
compact node, or they cost ten times as much for each node. Not tried:

- Keeping only each block's forks, 2 bytes a node, from the first pass. That saves the second, or a third of the bytes.
- Spilling buckets to the store. On paper it equals compressing them at this rate, and wins beyond it.
- Pushing pieces keyed by their upper anchor, which every entry knows. Each block would be read once, but dead ends are copied too,
  and a worker has to hold or spill all unfinished stretches.

### Branches copied their trunk

A branch's first span in each level runs up to the last node of that level: 256, 1,024 and 16,384 nodes of trunk on average. For
branches at random places that evens out. For 80,000 lineages from one snapshot it stored 2.66 bytes for each byte of body.

A row of its own for the fork would have needed a way to say in which level an ordinary node is sought, and `verify` could not have
told it from an anchor. So a row may name a second, shared copy instead. Eight or more spans of one job that start alike share one. *rerun*
then stored 0.78 after its load, on a tree of 12M nodes against 30M before, and queries of its lineages share that copy in the cache.

### Merges starved

With 1, 2, 4 and 8 compact nodes of one core each, the clusters of 2 to 8 did not hold 225,000 nodes/s a node in *islands*: merge lag
reached 40 s and appends were refused. Seconds of encoding stood in the one queue before each step of a log's merge. And the node that
finished a job took all that followed from it, so CPU time ranged from 21 to 84 s in 100. The levels now have their own queue, and
a member leaves jobs to those with fewer. [the figures on many machines](scale-to-0.7.0.md#compaction) has the result, at 180,000 a node; the first rate was not run again.

Spacing windows out by the number in work is wrong where a job's time is CPU and not reach: eight one-core nodes settle at a lag of 50 s, at
half load. The cure would be to space them by the last job's measured rereading.

### Found by the simulation

- A partition's keeper stopped while runs were still held for the levels, and nobody merged them.
- A claim named its holder by address, so a restarted node that kept no partition left it standing for good.
- Lag was first measured without a shared clock, as the log's own span of time plus the observer's wait. A node that first looked at a
  stalled log then reported none. Nodes now take their time from the store's stamp on their start-up probe.
- The search for orphans took a file for a run's by its magic number alone. `RLTF` and `RLDF` are one bit apart, and a corrupt read
  deleted a live file of the archive.

### Five minutes with no compact node

The backlog drained in 46 s beside appends at 1.5 times the full rate. But it was a backlog of 40 s of appends, not of 300: a log refuses
appends at 256 MiB, since every query node must hold it. To go on through the outage, ingest nodes would have to merge their own logs
when no compact node does. That was not tried.

## What is not done

**Covered spans stay.** A tree that is all trunk stores its events four times, 1.6 to 1.7 bytes for each byte of body, against a floor
of 0.8 for blocks and the top level alone. Dropping them needs rows that point into the covering span, a count of live bytes for every
span file, and rewrites of the files that are nearly dead. Queries in the middle of a trunk would then use part of a large span, which
cannot be cached as it is sent. The windows, which drop a whole tier at once, reached 0.83.

**CPU** has a floor of about 0.8 µs for each copy of a node, half of it ZSTD. That is 2.4 µs for all trunk, over the target of 2, before
any merge. Joining level 10 from level 8's frames without compressing again would save a third, and store more.

## As measured for 0.3.0

These stood in the manual until [the write path](write-path.md) changed.

Single runs with default settings and the `s3` profile, on machines of that kind whose links carried about 300 MB/s each. Lag is the most
in each quarter of a run. 

### At 1.5M nodes/s

Six compact, three ingest and two query nodes, twelve stores with 2 cores, and two generators with 8.

    rootline bench --url URL --store-url URLS --shard I/2 --shape SHAPE --nodes 4M --depth 100k --writer-changes 100 --compress \
        --seconds SECONDS --phases rare --queriers QUERIERS

| shape | seconds | queriers | pack lag by quarter, s |
|---|---|---|---|
| `shuffle` | 600 | 200 | 48, 87, 97, 113 |
| `sleepers` | 300 | 40 | 18, 29, 50, 50 |
| `scatter` | 300 | 40 | 53, 75, 34, 77 |

The target of 15 s is **missed**, and in `shuffle` **the lag is not flat**. There ingest reached only 1.22M nodes/s, and the queries' p99 was 1.45 s.

### Five minutes with no compact node

In `islands` at 1.5M nodes/s, on the first cluster above and with no queriers, all six compact nodes were killed for 300 s. **Appends were refused after 40 s**,
with retryable errors, because the logs were full. They resumed within 5 s of the nodes' return, and ran at 2.0 to 2.5M nodes/s as the writers caught up.
The merge lag was back at 3 s after 30 s, and the pack lag at 30 s after 46 s. It stayed under 46 s at that rate.
