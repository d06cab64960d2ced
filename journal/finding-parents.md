# Finding parents

## The problem

Three 4-core ingest machines should take 1.5M nodes/s in any shape. Their tunnels take about a core each, so a node may cost about 4.5 µs.
`shuffle` reached 0.85M and `old-forks` 0.93M. A profile of `shuffle` had the allocator at 12%, the ancestries' numbers at 13% and the cache's B-tree at 5%.
A parent from another owner was decoded three times and encoded three times, and took a box of 540 bytes and a buffer of its own.

The floor for an entry is a copy of about 150 bytes out of the cache and one into it, one decoding, and the stored encoding: about 0.3 µs.
A parent in a random block adds three or four misses of the CPU's cache, which cost about as much again on these machines.

## Method

Three 4-core ingest machines, four stores, two compact machines and two generators; 4,000 writers offering 1.5M nodes/s; no queriers; paths 20,000 deep.
CPU is that of the three ingest processes over 10 s near a run's end, with whatever merges they did. Each figure is one run. One machine was a third slower than another,
and hosts took up to 8% of their time.

## Steps

| `shuffle`, 35 to 50 s | nodes/s | cores | µs a node |
|---|---|---|---|
| before | 0.91M | 7.2 | 7.9 |
| 1. packed ancestries in one buffer, a cache by stream, fewer calls (built without link-time optimisation) | 1.07M | 6.7 | 6.0 |
| 2. numbers a word at a time (with it, as all the others) | 1.08M | 6.1 | 5.9 |
| 3. oldest out first, one allocation a block, one decoding, compressed answers | 1.50M | 6.3 | 4.2 |

Step 3 also has the savings in every batch's cost that were made meanwhile, so its gain is not all its own. The parts of a step were not measured apart.

- **A packed form.** The stored form gives an id as three numbers, relative to its block. The packed one gives it as one word, and stands alone. So an owner answers with a copy,
  and only the child's owner decodes. The stored bytes did not change.
- **The owner caches no heads.** Kinds, digests and sums were of no use to a child. `old-forks` now takes 6.6 bytes a node; by the sizes of its parts it was about 13.
- **Calls.** One every 2 ms to each owner cost more than the parents did: at a fifth of the load, `search` took more CPU than `scatter`, which makes no calls. Now a node makes about
  200 a second in all.
- **The clock evicted the newest blocks.** A block of `shuffle` is used about 15 times in its first two seconds and never again. Once the cache was full every old block had earned its second
  round, so the hand went past them all, to those that nobody had used yet. Each node then read 400 to 650 blocks a second from the store. With the oldest out first it reads none.
  An old block that is still in demand comes back through the cache of heads, at its second use.
- **Blocks that are read once stay out.** Otherwise `old-forks` fills an owner's cache with other owners' blocks, which only its own third of the lookups can find.
- **Answers are compressed, and ids are differences.** In `relay` every parent is another owner's, which is about 90 MB/s each way for a node. Calls then took over 0.7 s, and the rate was 1.3M.
- **The former owner is asked.** A partition moved for load in three of these runs, and left its cache behind.

| after step 2, 35 s | nodes/s | cores | acknowledgement p99, s |
|---|---|---|---|
| `scatter` | 1.50M | 5.6 | 0.34 |
| `rerun` | 1.50M | 4.9 | 0.35 |
| `comb` | 1.50M | 5.3 | 0.35 |
| `sleepers` | 1.50M | 5.2 | 0.38 |
| `wide` | 1.50M | 5.3 | 1.0; a few batches reached their node 2 s late |
| `hops` | 1.50M | 5.2 | 1.1; a partition moved |
| `relay` | 1.3M; after step 3, 1.5M | 5.5; 5.6 | behind; 3.5 |

## Longer runs

The first is after step 3. The others also ask former owners, and give parents half of the memory beyond 4 GiB. No run had a retry.

| shape | `--memory` | s | nodes/s | cores | parents from the store | acknowledgement p50 and p99, s |
|---|---|---|---|---|---|---|
| `old-forks` | 4 GiB | 200 | 1.50M | 4.9 | 1,100 a second at the end, and rising | 0.17, 0.76 |
| `old-forks` | 12 GiB | 720 | 1.50M | 3.7 | none | 0.18, 0.51 |
| `shuffle` | 4 GiB | 420 | 1.50M | 6.5 | none | 1.5, 5.7 |

- **`old-forks` will not hold 12 minutes at 4 GiB**, where a node keeps about 105M nodes. That was not run; at 1 GiB the rate fell to 1.0M soon after the cache was full.
- In the run at 12 GiB, spreading by load took all three partitions from the slowest machine after 20 s and gave none back. So two machines did the work, with 5 GB each, and the third still answered for its blocks.
- `shuffle` fell up to 8 s behind and caught up again. Its busiest machine had half a core idle.

## What is left

- **A parent from the store costs about 200 µs**, and the tunnel more. The profile is flat: allocation, the kernel, the store's client and HTTP. `old-forks` has 50,000 forks a second, so on a tree
  that is many times the cache it would need 10 cores and $70 an hour of reads. Only memory or more machines hold that rate.
- **Writers that wait for one another recover slowly.** In `hops`, `relay` and `shuffle` a batch needs another writer's of about half a second before, and its time counts from when it was due. One pause holds up
  all of them. `relay` then caught up at only 1.55M to 1.65M nodes/s, with a core idle on each machine. The likely cause is that a round of commit, reply and lookup takes three commit intervals.
- In `shuffle`, about half of what parents cost is waiting for memory. Looking many up side by side might hide that. It was not tried.

## Not chosen

These were reasoned, and not built.

| idea | why not |
|---|---|
| Cache only each entry's parent, and every eighth generation whole: about 2 bytes a node | A lookup takes up to seven more, on other owners. They go to older blocks, which leave first, so nearly all fail once the tree outgrows the cache |
| Thin ancestries in the cache | Bases must stay for eight generations, which takes more memory than it saves |
| Links of a fixed width | 264 bytes an entry, which would hold under two generations of `scatter` |
| One ring buffer for the cache | Saves about a tenth of the bytes, but needs one lock, or shards that fill unevenly |
| The owner reads the store for those who ask | Every batch in a call would wait for its slowest read |
| A client of our own for small reads | Half the CPU at best, which is still too much |

## Wrong guesses

- That the codec was most of `shuffle`'s cost. Step 2 gained nothing that could be seen, while the evictions, which no profile showed, held the rate down.
- That a denser cache would make a billion nodes fit in 4 GiB. An ancestry has about a dozen links to random streams, and a stream's first id alone has 54 random bits.
