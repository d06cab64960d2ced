# Paths of many blocks

While the levels lag, a path is read from its blocks. Where lineages are interleaved, those are thousands: after a fast load of `scatter`, the slowest paths had 3,900 to 7,000.

## What was slow

A scratch build ([counters.patch](paths-of-many-blocks/counters.patch)) logged each query's lookups and pieces, and `perf` sampled a query node.

| cause | evidence | change |
|---|---|---|
| Each answer was followed by a plan, which passed all 256 lookups in flight | the plan and its B-tree were over a quarter of a query node's samples | one plan serves all the answers that have come |
| A block was looked up once for each link into it, and always by a future of its own | 9,044 lookups for 3,852 stays | links between those of a trail are not looked up, and cached blocks are taken in the plan's own pass. Now 771 for 7,044 |
| A stay that was found in two parts stayed two pieces. So the steps of a reply ended elsewhere each time, and were encoded again | a story, in which a cold and a warm reply differ | the whole stay comes first |
| A query kept the manifest that it began with. It waited up to 27 s for a place, and then decoded blocks that had long been sorted | the slowest 2% had 280,000 nodes in blocks, while new queries had 4,000 | after 128 blocks it goes on with the newest manifest |

In the story of the last, a path of 1,000 blocks reads 0.42 to 0.55 MB, where it read 1.16 to 1.20.
