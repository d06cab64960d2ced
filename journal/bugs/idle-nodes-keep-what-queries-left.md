# An idle node kept what its last queries had counted and decoded

**Found by** `aged_tree`, which allows a node 1.25 times the memory after a week that it has after a day. The compact node had 1.355 times as much.

**Cause.** An allocator took a backtrace of each free at the compact node's death:

| kB | day | week |
|---|---|---|
| counts of popular nodes | 19 | 75 |
| decoded pages | 21 | 49 |
| indexes and bodies | 184 | 273 |
| all | 559 | 757 |

The counts were new. They were in no cache, took 73 bytes for each slot of their table, and were reset only by further paths. An older tree has more lineages, so the
same number of paths passes more high nodes. Decoded pages are within their share, but serve only the queries that follow closely, and stayed for good.

**A wrong guess.** The new state of merges and of the levels' jobs. It is not among what grows by as much as 1 kB.

**Fix.** A count is kept by its key's hash, in 17 bytes. A node that runs no query, and has begun none for 30 s, frees the counts, the decoded pages and the decoded copies.
Its housekeeping does that, so there is no new timer. The test is unchanged.

| bytes | day | week | ratio | before | margin |
|---|---|---|---|---|---|
| ingest | 1,661,313 | 1,894,703 | 1.140 | 1.155 | 182 kB |
| query | 493,020 | 592,053 | 1.201 | 1.245 | 24 kB |
| compact | 520,017 | 631,262 | 1.214 | 1.355 | 19 kB |

**Cost.** After such a pause a query may decode a page again, and read its frame again if that has left the cache. So a simulation with such pauses can shift.

**Left.** Most of the remaining growth is in the caches of indexes and bodies, which a day does not fill ([ageing](../ageing.md)). On a busy node the counts are bounded by
the high nodes of 256 paths, and not by a cache's share.
