# Packs

Packs were replaced in 0.3.0: see [levels.md](levels.md).

## The problem

Without packs the engine was right and slow: a 400,000-deep path in *search* touches 23,000 blocks, and each is a read
([baseline.md](baseline.md)). The target is 200 reads in 8 rounds, for a leaf that nobody has asked for.

## What changed from the starting design

The design packed the span of a skiptree node at levels 8, 11 and 14, on trunks. Before building it, its weak end was
worked through on paper: the part of the path *below* the first pack. That is two spans of geometric length, 512 nodes on
average and 1,700 at p99, found through towers in 6 to 8 rounds before any index read. In *scatter* it is 1,700 blocks.
Level 5 fixes that, and in the model multiplies the packer's reads by 2 to 5 in the other shapes.

| | starting design | built |
|---|---|---|
| a path is cut | at nodes of level 8 | every 8 blocks, and at least 64 nodes apart |
| below the first pack | 2 geometric spans | 8 to 16 blocks, named by trails: the leaf and two batches |
| trunk marks | derived by compaction, for each level | one index row, written by ingest when a path passes the next anchor |
| larger packs | levels 11 and 14 | by lot, in proportion to bytes |
| published in | each node's partition | one pack index for the tree |

**Why one index and one job.** A pack stores the addresses of those above it, and a path changes partition at almost every
block. With a job for each partition, each step down a path would wait for another job's publication, about a second, and
a loaded history has 3,000 steps. One job takes the marks of all partitions in order of depth, and does them all in one
pass. The price is that one node packs a whole tree: see [scaling.md](scaling.md). Lanes by lineage were sketched and not
built; they need packs whose route has a gap.

**Why by lot.** Merging at a fixed size is tighter, but every branch of a fork just below the threshold then copies the same
1.5 MB. With skiptree levels, siblings share the one high node that triggers the copy. Odds that follow the anchor's own id
and its own bytes bound the expected copying for every shape. No draw is made below half the target size, which cuts the
geometric tail of the number of packs on a route, at the price of a factor of four in that bound.

**Rare kinds.** Storing events by kind makes the unfiltered reply a merge and a new compression, 150 ms of CPU for one path.
Storing them in path order makes a rare query read everything. So the body has all events in order, and the head repeats the
rarest kinds, up to an eighth of the bytes. A rare query reads 2 to 4% of the bytes of an unfiltered one. A filter on a common
kind reads it all, and is cached after that.

**Ready to send.** A tier-2 body is the Arrow message itself, which takes about 29 bytes a node where a block's encoding takes
22. That was chosen for *islands*, where no cache holds 750 paths of 11 MB. Ids are also in the head in compact form, since in
Arrow the ids and depths alone are 1.4 MB a path.

## The packer's bottlenecks

Live *islands* is the hard case: tens of thousands of lineages, each of which moves one block about every second, and all of
it is trunk. At 1.5M nodes/s, on 24 cores of a shared machine:

| change | pack lag |
|---|---|
| first version | 17 s and rising |
| read a pack's head and body at once, with 256 tasks in place of 32 | 33 s after 45 s; 26% of reads throttled |
| slices of 120 MB in place of 48 | 40 s after 55 s; 28% throttled |
| read blocks that have left memory in bulk; put off only stretches that are really old; more memory | 47 s after 75 s; 16% throttled |
| share the reads of absorbed packs | 20 s after 65 s, 39 s after 115 s; none throttled |
| larger jobs when behind | not run for as long again; 20 s after 50 s beside queries |

Three of those rows were guesses, and wrong: the profile showed decompression, so the blocks were assumed to have left
memory. Timing the steps took two minutes and showed that every block was resident and that *writing* took five times as
long as gathering. The benchmark's lineages fork from a few hundred of the history's, so thousands of packs absorbed the
same few, and the second row had taken that read out of the cache that merged it. One object serves 1,000 reads a second.
The bulk reads stayed, because a restarted packer and slower lineages need them, but their gain was not measured alone.

What remained was structural. A slice of marks covers about a second of appends, but its stretches lie in the last 10 to 20
seconds of blocks, so each block was decompressed a dozen times. [errands.md](errands.md) has the cure.

## The size of a reply

A rare-kind reply is 4 bytes a node, and the guess was that ids are most of it. They are not. For a part of 25,000 rows:

| column | ZSTD level 1: bytes a node, ns to decode | level 19: the same | ns to encode at level 19 |
|---|---|---|---|
| depth | 2.68, 2.5 | 1.02, 13.5 | 1,172 |
| id | 1.18, 11 | 1.18, 10.5 | 3,003 |

Consecutive `uint32`s repeat only three bytes, and fast levels look for four. A frame written by hand would reach 1.02 at no cost to the
server, and make the reply 40% smaller. But the client would spend half as long again on decoding, which is already what limits
it, so the depths stay as they are.

## Thin branches on a thick trunk

A branch's first stretch starts at the anchor above its fork, so it repeated up to eight of the trunk's blocks. *old-forks* with 60M nodes
stored 1.21 bytes for each byte of body, against 0.54 with 300M. That was first taken for a fault of the new errands, but the released build gave the
same 1.21, and the packer's log showed stretches of 400 KB. A branch of 16 one-node batches could cost 250 KB, with no bound on how many.

| cure | |
|---|---|
| Cut every stretch after each full block | saves a factor of three or four, and gives a plain chain eight times the packs |
| Leave such a stretch a hole | queries through it take about four more rounds |
| Let a route name a prefix of the trunk's pack | no copy at all, but another format, and replies that cannot be cached whole |
| **Cut a large stretch into pieces of 10 to 20 KB once a second one starts at the same node** | built. Pieces end at multiples of a power of two in depth, so branches share them; each is an ordinary pack |

That tree now stores 0.46, its compaction takes 0.9 cores in place of 3.1, and a cold query reads 59 ranges. The packer forgets the pieces when its
tree falls idle, so a branch after each pause still makes one copy.

## What is not done

A small pack that a larger one absorbs stays, because short branches and nearby leaves still use it. So a tree that is all
trunk stores its events four times, 1.6 bytes for each byte of body.
