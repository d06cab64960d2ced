# The index: towers, trails and anchors

## The problem

A path has 400,000 nodes and a read takes 20 ms, so following parents takes two hours. The index must name many
ancestors at once, be computable at ingest from one lookup of the parent, and never change afterwards.

## The sources

- **Skip lists** (Pugh, "Skip lists: a probabilistic alternative to balanced trees", 1990; read in excerpts). Half of
  the nodes are one level higher, by chance, and a node's i-th pointer goes to the next node of level i or more. A level
  never changes, so an insertion is local. The pointers belong to the node's *own* levels: two on average.
- **The skiptree** (Antithesis, "What are skiplists good for?", 2026; known here from notes on it). The same levels on
  a tree. A row points one level up and lists all the nodes between, and a query only climbs.
- **Jump pointers** (Myers, "An applicative random-access stack", 1983; read in Urbanowicz's account,
  <https://codeforces.com/blog/entry/74847>). One extra pointer for each node, chosen by depth in a skew-binary pattern.
  A new leaf needs its parent's jump and that node's jump.

| | stored for each node | lookups to append | dependent lookups for a whole path of 400,000 |
|---|---|---|---|
| parents | 1 id | 1 | 400,000 |
| skiptree as published | about 36 ids | one for each level | about 19, with rows of megabytes |
| skip list pointers | 2 ids | a climb of several | about 19 up, then 19 down |
| jump pointers | 1 id | 2, one after the other | a few times 19 |
| **towers** | about 9 ids, but only where a path enters a block | **1** | 11 to 21 in the design's model |

These are counts from the sources and the model; only towers were built. They won on the middle column. Ingest does
50,000 parent lookups a second in other streams, some on old data, and a second dependent lookup would be in every
acknowledgement. A child's tower is its parent's with a few links popped and one pushed.

## Trails, changed

The design's trail was a derived row at every third level, listing the ancestors of that level. Derived rows need an
index of their own, which is two more rounds, and they are missing exactly where queries are hardest: on leaves that
were just acknowledged.

What a query always has to read from blocks is the last dozen or two hops below the nearest pack. So the trail here is
**the last blocks that the path left, up to 8, stored in the entry at ingest**. It follows from the parent's like the
tower does. It starts again at 8 rather than sliding, which halves its average size and costs no round: sixteen hops are
the leaf's block and two batches either way.

Counting in blocks rather than nodes also fits the shape. The model needed packs at level 5 for *scatter* and level 8
for rollouts, and level 5 cost the other shapes several times the packer's reads. "Eight blocks, and at least 64 nodes" is
64 nodes in the one and about 200 in the other. Where a trail starts again is therefore also where a path is cut for
packing: see [packs.md](packs.md).

## When every node is an entry

An entry is about 130 bytes: 4 bytes a node for rollouts. *wide* stored 1.94 bytes for each byte of body, because a million
siblings each held the same tower, so an entry that equals the one before is one byte. *scatter* has nothing to share. It
stored 2.99 (target 2.0), and a cold query took 12 rounds (8).

The benchmark's *scatter* is a regular grid, which any compressor would flatter. So three irregular trees were grown through
the engine in one process, with the benchmark's events (68 bytes of body a node). In each, a random part of 512 lineages
steps in each batch, in random order, on 4 of 2,000 streams at a time.

| tree | a lineage changes stream | a step is |
|---|---|---|
| sticky | every 85 steps or so | one node |
| hop | at most steps | one node |
| short | as in hop | 1 to 5 nodes |

Bytes a node, at 12M nodes and a depth of 24,000:

| | sticky, before | after | hop, before | after | short, before | after |
|---|---|---|---|---|---|---|
| topology | 55.2 | 16.4 | 85.6 | 32.7 | 27.6 | 12.4 |
| kinds and digests | 1.0 | 0.8 | 1.1 | 0.9 | 0.8 | 0.6 |
| bodies | 28.9 | 26.8 | 30.0 | 28.0 | 26.9 | 26.2 |
| rows, file indexes, pack index | 0.5 | 0.4 | 0.6 | 0.5 | 0.4 | 0.4 |
| tier 0: bodies | 31.0 | 31.0 | 31.0 | 31.1 | 29.3 | 29.4 |
| tier 0: heads, with routes and ids | 8.3 | 8.3 | 12.2 | 12.2 | 7.2 | 7.2 |
| tier 1 | 26.3 | 26.4 | 29.2 | 29.3 | 25.9 | 26.1 |
| tier 2 | 20.3 | 20.4 | 24.5 | 24.5 | 21.4 | 21.3 |
| **for each byte of body** | 2.51 | **1.91** | 3.14 | **2.33** | 2.04 | **1.81** |

Packs and bodies leave about 20 bytes for the topology, and in *hop* 10. A link to a random recent node holds two or three
bytes of information, so no encoding fits fifteen of them into that. There had to be fewer.

| option | links a node | outcome |
|---|---|---|
| format 1: tower, trail, two anchors | about 15 | 52 bytes on the grid and 72 in *hop*, at a depth of 2,000 |
| compress, by row or by column | 15 | not built alone: it would have mended only the grid |
| drop the tower's low levels | about 15, with the starts that must replace them | counted, not built |
| larger blocks, so that parents fall inside | | suits one number of lineages. Blocks did grow threefold, which saves 2 bytes of body |
| thin entries at merges | about 7 | not built: a join turns entries into forks, so a merge cannot tell which must stay whole |
| **thin entries at ingest, compressed by row** | about 7 | 6 bytes on the grid and 30 in *hop*, at that depth |

A **thin** entry keeps its trail and anchors, and only those tower links since the trail's start that the trail lacks. The entry with a
full trail stays whole. It is the start of the next trail, so one more lookup always completes a thin one. An earlier
idea was to make that lookup in ingest for every eighth step, which would have put it in every acknowledgement. Instead the
head that ingest caches stays whole, and only the stored frame is thin: a fresh parent still takes one lookup.

Only blocks whose ancestries take over 16 bytes a node are thinned, so blocks of rollouts are as they were.

### Rounds

An anchor was marked when the path passed the next one, which left 64 to 128 blocks to read, eight at a time or through towers.

| option | outcome |
|---|---|
| also ask the pack index for the unmarked anchor | not built: a true leaf's has no pack, and other shapes would pay the reads |
| **mark an anchor when the next trail starts** | 9 to 72 blocks. The same rule as before for rollouts, where each trail starts at an anchor |
| **whole entries list the starts of the trails since the anchor** | three batches: the trail, the starts, their trails |
| **read the pack index's file indexes beside the leaf** | one round less in *search* too: 9 to 8 on a node just started, 6 to 5 on a running one |
| read the next batch's file indexes ahead | not built: they follow from ids that only this batch gives |

Median and most of 100 cold queries for rare kinds, to any node of the trees above. Files were 2 MiB, and hardly any index was
cached, as in a far larger tree.

| | sticky, before | after | hop, before | after | short, before | after |
|---|---|---|---|---|---|---|
| rounds, running node | 9, 13 | 5, 7 | 13, 20 | 8, 8 | 9, 12 | 7, 8 |
| rounds, node just started | 11, 16 | 8, 9 | 15, 22 | 10, 10 | 11, 14 | 10, 10 |
| reads, running node | 128, 174 | 49, 88 | 325, 426 | 162, 237 | 172, 259 | 119, 165 |

The benchmark's *scatter* went from 2.21 to 1.40 with 10M nodes and a depth of 10,000, where few packs reach tier 2. (Right after
that load the store held 2.83, with files that awaited collection; the 2.99 above was read at such a moment.) With 30M nodes and a
depth of 40,000 it stores 1.80. The most of 15 queries there was 6 rounds and 107 reads, or 9 and 118 on a node just started.

### What it costs

- *hop* still misses, in bytes and in reads. Its three copies in packs are 97 bytes of the 136 allowed, and each of its
  blocks also needs its file's index.
- Ingest encodes twice. In *scatter* it takes 14% more CPU beside live writers and about a quarter more in a load; in *search*, the
  same as before. A profile showed more time in copying than in decoding, so ancestries are now decoded in place. That gain was
  lost in the noise of a shared machine.
- A parent that has to be read from the store takes two lookups if it is thin.
- A short branch that starts just above an anchor now gets its pack after 8 blocks of its own, where it took 64 nodes.
- Without packs, a tower's link mostly leads to a thin entry, and the next tower is a round further. In the simulation's story,
  paths of 32, 256 and 2,048 such nodes take a median of 8, 11 and 21 rounds.

Links carry their depth, which is a third of their bytes. Without it a descent cannot tell which links lie in the range
that it wants, and would read the blocks of the whole tower for every query although packs cover them.

## A base that was thin

"A trail's start is never thin" was wrong, and 25,000 simulation seeds did not show it. An independent fault run with dense branches did: every answer
was right, but `verify` called a file damaged. A merge can put a thin node under an entry with a full trail, and a trail then starts at that node. An ingest node
that still held the older block completed from its thin tower, and the far links were lost for all descendants. A base is now completed like any other ancestry.
