# Old parents need no block

## The problem

An owner keeps the packed ancestries of its blocks, which take 6.6 bytes a node in `old-forks`. Any other parent costs a read of its block's head, and about 200 µs.
That shape has 50,000 forks a second from anywhere in the tree. Once the tree outgrew memory it took 0.97M nodes/s, for $17,000 a month.

## What a child needs

| of its parent | for | without it |
|---|---|---|
| that it exists, and in which slot | the refusal of unknown parents, and the tie | no protection may go, so these are kept exactly |
| its depth | the child's | kept |
| its tower and trail | parallel lookups | the child is **thin**, with a trail of only its parent. The formats had that already: a reader completes it from the trail's start |
| its cell | the child's label | a stale parent's child is promoted anyway, and marked as under an old node, so nobody seeks the parent by that label |
| its debt | the path's budget of promotions | kept, and rounded up to six binary digits |

So a block that leaves the cache is replaced by a few bytes for each chain, in `storage/src/depths.rs`. That is about 0.2 bytes a node, or a thirtieth.
The answer goes the same way as one from the cache, with the same tie, mark and checks. Only the partition's owner gives it, and it is forgotten with the tree's other caches.

## The decisions

These were reasoned, and not measured apart.

| decision | why |
|---|---|
| Depths share the parents' memory, and take at most half | A tree that never fills the cache pays nothing |
| An entry covers up to 4,096 nodes, and is made when its first block leaves | The cache spends about 130 bytes on an entry, which would be over a byte a node for one batch |
| The debt is kept, at a byte a chain | A lineage whose every parent has left the cache would otherwise be read one block at a time, 400,000 deep. Now a path has at most 32 such parents, and one more for each 4,096 nodes. Past that, the block is read as before |
| A thin parent has a thin child | To complete it would read the old block after all. While the tree is twice the cache, that would be a quarter of all forks |
| A lineage that fills its trail of eight gets its tower back | It has proved to last. A batch may do that within itself, so the build names the bases that it lacks, and is repeated with them |
| Blocks with chains of under three nodes get no depths | They would take over a byte a node, and every child would lack its tower |

The first plan had 0.07 bytes a node, with neither slots nor debts.

## What it gains

The stories in `appends/parents.rs` count the reads that it saves. **The rate of `old-forks` has not been measured with it.** This does so, and prints the share of parents from depths and from the store:

```sh
journal/compare-levels target/release/rootline old-forks --nodes 70M --memory 1GiB --phases ingest
```

## What is left

- **The depths are not stored.** An owner that has started again reads each old block once, which gives it that block's depths. A partition that moves is answered by its former owner for as long as that serves.
  On 30 billion nodes, a restart so costs the old rate for a long time. The merges could write the same bytes beside each run.
- **Each such parent costs a query a lookup in turn.** That was not measured. In `comb`, whose old parents are few and busy, it replaces a head that would have come back into the cache.
- Blocks from before format 11 have no labels, and get no depths.
