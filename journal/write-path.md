# The write path: one merge, and a copy only where it shortens a path

## The problem

Counters on every request of 0.3.0 showed 5 to 12 times the bytes that the work needs. A node was merged three times, a trunk was copied three times more, and most
of what the levels read was the gaps between the blocks that they wanted. On separate 4-core machines that filled the links, and only 3 of 9 shapes held 1.5M nodes/s.
The floor is one durable write, and one read and write of each trunk node.

Keys have entries of their own: [keys.md](keys.md) and [key-rows.md](key-rows.md). So has [the link](store-traffic.md).

## What changed

| step | before | now |
|---|---|---|
| gaps that a read passes over | 1 MiB | 32 KiB |
| merges of a busy log | three, by a compact node, from the store | one, by the owner, from its memory |
| blocks that a merge joins | all | those of under 256 nodes |
| copies of a trunk | three | one to three, by how short the copies below are |
| who builds a level | one node for each partition | any compact node, in turns |
| a job beyond the keeper's first | waited | is offered to any other compact node |

The steps were not measured one by one on this code. Trials on 0.3.0, at an eighth of the load, gave these reads and writes by compaction for own chains: 343 and 203 bytes
a node as it was, 220 and 213 with small gaps alone, and 74 and 71 with one merge and one copy as well. The owner's merge then takes the read of the log away, which
leaves the 36 that is measured now.

## Three stored levels, not two

The plan was to store two levels and let a query go down through holes. We kept three, and let a row **list** the copies below it where those are long enough.

- A lineage that gains a node or two in each block has an anchor every 64 to 300 nodes. With two levels its path would read 200 to 600 spans below the last top
  anchor. This was reasoned, and not built.
- A hole costs a query a round, to find the rows below. A row that lists their copies costs none.
- One rule covers every shape: copy where the parts are under a third of the level's usual span. No shape has a setting, and large events need no case of their own
  beyond a cut by size.

The price is that interleaved lineages are still copied three times, and that the engine kept a level which was to go.

## The owner merges, until it is busy

The owner has the slots in memory, so its merge reads nothing. But it spends about 0.9 µs a node there, on the machine that acknowledges. It leaves merges to the keeper for 30 s when it
uses half its cores, or when a merge was slower than the log. The threshold was higher at first, and was lowered after the first runs below, in which `shuffle` was bound by
the ingest nodes' CPU while they still wrote four fifths of the merged bytes.

Small runs still wait for the levels before they are merged. Full ones do not, since they are never rewritten.

## On separate machines

RUNS

## What is left, and why

- **`rerun`:** the upper levels read 60 bytes and make 2,800 requests for each million nodes, to write 10 bytes. Their spans are short and scattered, and 32 KiB gaps turned bytes into requests.
- **`shuffle` and keyed trees:** the lowest level reads 200 to 360 bytes a node to copy 8 to 31. Every block holds a few trunk nodes, so a block is read whole, and again for each
  shard and window that wants some of it. Pulling cannot cure that.
- **The rival was not built.** In it the owner writes the shared pieces of blocks to a spill file, sorted by their upper anchor, as it merges. It is aimed at exactly those reads, so it is the next
  thing to try.
- **`old-forks`** is bound by the ingest nodes' CPU once parents no longer fit in the cache. Each is then a read of the store. The profile is flat: the allocator has 12%, and the search through
  the recent runs 5%.

## What failed

- A first copy of a slow request after 45 ms broke three stories, and was taken back.
- With builders chosen by a hash, one node of three built 93% of a tree with few partitions. They now take turns.
- `verify` did not look again at rows that a repair had joined. The new lists of copies showed that, but the fault was older.
