# Packs against heavy paths

**Heavy paths won most measurements at 20M and 100M nodes. Packs ship all the same**, because a heavy-path merge
needs memory in proportion to its run, and at 30 billion nodes the layout is only good if runs reach billions.

## The problem

The skiptree finds a path's ids quickly, but blocks are in id order, so a path of 400,000 nodes has its events in
thousands of blocks. The design's counting model gave two cures:

- **Packs** copy the stretches of path that many leaves share. They are in `crates/engine/src/packs`.
- **Heavy paths** copy nothing: compaction reorders the nodes, so that a path is a few ranges in each run.

The model left out index reads, CPU and memory, so heavy paths were built too, in [heavy-paths/](heavy-paths/src/main.rs).

## What was built

A run holds a time window of 1M nodes of all partitions, in preorder with each node's heaviest child first. Eight runs
of a tier merge into one: the shape is reordered in memory, and the events pass through a scratch file. A run has
three columns, with zstd and CRC-32C: a locator from id to position; a spine with ids, depths and a copy of the rare
events; and all events. A query node serves Arrow over HTTP, with hedged and merged reads.

Three things made it fast:

1. In preorder, every ancestor outside a block is an ancestor of the block's first node. One short list in each block
   therefore gives a path's whole way through the run.
2. A block that is one piece of path is stored as the Arrow part that is sent.
3. **Exits in place of towers.** The first version entered older runs through the skiptree's towers, expecting one or
   two steps. But a tower's links thin out by halves while up to seven runs have the same size, and each step is two
   reads. So a run's root now names its deepest ancestor in every older run. Like a tower, that list follows from the
   parent's. It added under 0.1% to the stored bytes.

| search, 100M, rare kinds, running node (busy machine) | rounds, p50 | ms, p50 |
|---|---|---|
| heavy paths, towers | 11 | 328 |
| heavy paths, exits | 5 | 201 |
| packs | 6 | 259 |

With towers alone, heavy paths lose to packs. All figures below use exits.

## Method

The trial borrows files of the benchmark and the engine, and is not kept up with them. It builds at `ee6335c`, whose
engine is later than the one measured here.

    git switch --detach ee6335c
    cargo build --release && (cd journal/heavy-paths && cargo build --release)
    taskset -c 0-7 journal/heavy-paths/measure heavy-paths search 20000000     # LINKS=towers for towers
    taskset -c 0-7 journal/heavy-paths/measure packs search 20000000           # rootline bench

Both sides get the benchmark's trees (depth 400,000, seed 1), its client and its checker, which passed every timed
answer. Everything, the stand-in store with its `s3` profile included, ran on 8 cores of an AMD EPYC virtual machine,
with no writers during queries. The engine is the first with packs (490b770 and small fixes), before any tuning.
Trees have 20M nodes unless marked. Each was measured once, and each side drew its own random leaves.

Rows marked † ran on a shared machine with a load average of 100 to 230 on 32 cores, backtracking and wide with both
sides at once: trust their counts, and not their times. The other rows ran on an idle one.

Every cell is **heavy paths / packs**.

## One cold query

Medians of 10, on a node that knows the tree's files and not this path. Bytes are means. The last column is a node
that has just started, which adds 2 to 5 rounds on either side.

| rare kinds | ms | slowest, ms | rounds | reads | KB | just started, ms |
|---|---|---|---|---|---|---|
| search | 171 / 279 | 233 / 327 | 5 / 6 | 13 / 70 | 256 / 253 | 254 / 366 |
| comb | 106 / 225 | 269 / 338 | 4 / 6 | 9 / 62 | 210 / 212 | 244 / 344 |
| islands | 137 / 254 | 226 / 309 | 4 / 6 | 11 / 63 | 186 / 255 | 255 / 360 |
| scatter | 148 / 237 | 179 / 285 | 5 / 6 | 11 / 57 | 115 / 239 | 298 / 330 |
| old-forks | 102 / 240 | 179 / 313 | 4 / 5 | 5 / 57 | 144 / 158 | 214 / 335 |
| backtracking † | 164 / 286 | 215 / 431 | 4 / 6 | 16 / 49 | 229 / 172 | 269 / 359 |
| wide † | 113 / 259 | 142 / 385 | 2 / 6 | 2 / 52 | 126 / 185 | 223 / 325 |
| search, 100M † | 201 / 259 | 239 / 360 | 5 / 6 | 17 / 53 | 284 / 279 | 231 / 313 |

| all events | ms | slowest, ms | rounds | reads | MB | just started, ms |
|---|---|---|---|---|---|---|
| search | 193 / 327 | 226 / 371 | 4 / 7 | 35 / 121 | 12.0 / 11.7 | 288 / 411 |
| comb | 169 / 289 | 208 / 338 | 4 / 7 | 23 / 107 | 10.9 / 11.4 | 256 / 430 |
| islands | 209 / 332 | 241 / 421 | 4 / 7 | 31 / 106 | 11.4 / 11.9 | 268 / 418 |
| scatter | 192 / 293 | 275 / 379 | 5 / 7 | 29 / 103 | 11.3 / 12.4 | 268 / 405 |
| old-forks | 168 / 296 | 231 / 389 | 4 / 6 | 20 / 97 | 12.4 / 13.1 | 242 / 415 |
| backtracking † | 254 / 332 | 322 / 407 | 4 / 7 | 38 / 91 | 11.7 / 11.2 | 339 / 470 |
| wide † | 141 / 308 | 288 / 439 | 3 / 7 | 16 / 97 | 12.1 / 12.8 | 233 / 458 |
| search, 100M † | 199 / 289 | 270 / 442 | 5 / 8 | 46 / 99 | 12.4 / 12.2 | 359 / 402 |

## A cold burst of 200

On two query nodes that have just started; the median of three bursts. Reads are the whole burst's.

| | rare, p99 ms | rare, reads | all, p99 ms | all, reads |
|---|---|---|---|---|
| search | 337 / 417 | 492 / 3,659 | 618 / 872 | 892 / 7,048 |
| comb | 292 / 422 | 256 / 3,229 | 586 / 856 | 502 / 6,412 |
| islands | 706 / 819 | 1,044 / 6,878 | 1,490 / 1,644 | 2,549 / 14,396 |
| scatter | 689 / 904 | 1,200 / 7,738 | 1,440 / 1,438 | 2,687 / 14,358 |
| old-forks | 345 / 391 | 860 / 1,657 | 597 / 848 | 1,488 / 3,082 |
| backtracking † | 480 / 601 | 665 / 3,520 | 1,409 / 1,798 | 1,306 / 6,998 |
| wide † | 407 / 492 | 234 / 716 | 901 / 1,544 | 459 / 1,032 |
| search, 100M † | 494 / 598 | 787 / 5,156 | 1,225 / 1,459 | 1,388 / 11,523 |

The three bursts for all events differed by up to 2.5 times, so only the counts of reads are sharp.

## Storage and compaction

CPU is all of compaction for each node appended: merging and packing on one side; on the other, the first ordering
plus each tier's timed merges, scaled to the nodes that reached that tier. Memory is the largest process's peak.
The last column is the share of a warm cache (32 paths, rare kinds and all) that heavy paths read again after one
merge of 8M nodes.

| | bytes per body byte | CPU, µs a node | peak memory, GB | read again |
|---|---|---|---|---|
| search | 0.39 / 0.51 | 1.8 / 0.7 | 0.7 / 1.1 | 25% |
| comb | 0.39 / 0.45 | 1.4 / 0.5 | 0.7 / 0.9 | 32% |
| islands | 0.45 / 1.60 | 1.9 / 2.7 | 0.7 / 1.6 | 42% |
| scatter | 0.45 / 1.72 | 2.2 / 2.7 | 0.8 / 2.0 | 42% |
| old-forks | 0.39 / 0.47 | 1.4 / 0.5 | 0.7 / 1.0 | 10% |
| backtracking † | 0.40 / 0.52 | 1.3 / 0.6 | 0.7 / 1.1 | 34% |
| wide † | 0.38 / 1.94 | 1.3 / 0.9 | 0.9 / 1.7 | 9% |
| search, 100M † | 0.39 / 0.54 | 2.1 / 0.8 | 2.7 / 1.8 | 3% |

- **Caches.** A merge invalidates all that is cached of its runs, so the 64M merge of the 100M tree would take about
  two thirds of a trunk at once. A pack never moves, so merges invalidate none; that is by design, and was not measured.
- **Growth.** Each tier costs heavy paths about 1 µs a node more, since every event is decompressed and compressed
  again. The engine copies full blocks. The 64M merge took 42 bytes of memory a node, and 22 s (35 s in the trial with towers).
- **Lag at 1.5M nodes/s**, derived and not run. A window fills in 0.67 s and is ordered and stored in 0.35 to 0.5 s,
  so a node is in path order after about 1.2 s, plus reading the logs. A merge of 8M nodes takes 2.7 to 4.2 s and is due
  every 5.3 s; one of 64M is due every 43 s. Each tier so keeps up on a machine of its own. Packs were 2.4 to 4.2 s behind
  at the median and under 8 s at worst (23 s in the 100M load †), but the loads ran at only 0.35M to 1.3M nodes/s.
  In islands and scatter, 1.5M nodes/s would need 4 cores, nearly all for one packing job.
- **Code.** Heavy paths: 1,200 lines for format, store, compaction and queries. Packs: 2,200 lines net, of which
  1,070 are in `packs/`.

## Where the comparison is unequal

For heavy paths:

- They have no log, partitions, claims, collection, balancing checksum, admission or bound on the cache, and serve no
  search, keys, depth ranges or JSON. The engine's rounds, reads and lines include what those need. The 1,200 lines
  would be the smaller part of a product.
- Windows arrive decoded in memory, with depths and exits computed off the clock. The engine's compaction reads real logs.
- Hedged reads are not counted. A run's index is read whole, which at billions of nodes would take another round.
- The trees are small: 7 to 12 runs, and about 50 lineages in islands and scatter where a user may have 75,000. Scatter and wide
  are so regular that their locators compress to almost nothing.

For packs:

- The engine's load runs on the `instant` profile, which flatters its lag. Heavy paths were built on `s3`.
- Queries start once packing has caught up, and packs are the slower of the two to catch up.

Neither side was measured here with writers running, or warm, and that is the number that matters most to users.

## A mix

Order runs by heavy paths up to a size that fits in memory, about 64M nodes, and pack trunks across those runs. The
packer would read a few ranges where it now gathers from many blocks, and a path's newest part would be cheap a second
after its append. It was not built. It pays for both: the locator, the shuffle across partitions and 2 µs a node, and
the packer too. And at 30 billion nodes almost all of a path lies in packs again, so the copies in islands and scatter,
the largest loss above, come back.

## Decision

On the trees measured, heavy paths are the better layout: a cold query takes 0.4 to 0.8 of the time and under half of the reads,
a burst 0.6 to 1.0 of the time, and they store 0.2 to 0.9 of the bytes. If trees ended at a few hundred million nodes,
they should ship.

Packs ship because trees do not end there:

1. **Memory.** At 42 bytes a node, the next two tiers (512M and 4 billion nodes) need 21 GB and 170 GB, where a node has
   4 GiB. Working on chains in place of nodes might save a factor of ten in shapes that have chains, and nothing in wide.
   Beyond that it takes a graph algorithm on disk, which was not written.
2. **A cap on runs loses the advantage.** Runs of 64M make 470 at 30 billion nodes, at three or more reads each. The model
   gives 820 reads in search for a cap of 100M, against 48 with packs. Packs' reads did not grow from 20M nodes to 100M.
3. **Compaction grows with the tree**: by extrapolation about 4.6 µs a node at 30 billion, against 0.8 µs measured for packs at 100M. A top merge
   spans all partitions, rewrites the only copy of the data, and empties the caches of the trunk that every query shares.
   A pack can be lost or late without harm.

The price is about 100 ms on a cold query, several times the read requests, and up to five times the storage.

Two things are worth taking over. Wide stores 1.94 bytes per body byte, and stored 1.66 (at 30M nodes) before packs existed, so the
copies are not the main cause; here the same siblings share one compressed list of links and store 0.38. And with 2 to 17 reads
enough for rare kinds, the engine's 50 to 70 are worth tracing.
