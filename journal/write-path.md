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

The steps were not measured one by one on this code. Trials on 0.3.0 with another generator, at an eighth of the load, gave these reads and writes by compaction for own chains: 343 and 203 bytes
a node as it was, 220 and 213 with small gaps alone, and 74 and 71 with one merge and one copy as well. The owner's merge then takes the read of the log away.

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
the ingest nodes' CPU while they still wrote two thirds of the merged bytes.

Small runs still wait for the levels before they are merged. Full ones do not, since they are never rewritten.

## On separate machines

Three 4-core machines of each role, 12 minutes at 1.5M nodes/s offered, 200 queriers, one run each. Up to six such clusters ran side by side, on hosts that they shared with others.
Bytes and µs are for each node. The first wave was built before the tables were tiered and the owner's threshold was lowered.

| wave | shape | nodes/s | 0.3.0 | pack lag by quarter, s | read / written / µs |
|---|---|---|---|---|---|
| 1 | `chains` | 1.50M | a batch failed for 120 s | 36, 34, 37, 40 | 36 / 92 / 2.5 |
| 1 | `rerun` | 1.50M | 0.94M, lag 399 s | 52, 98, 146, 194 | 142 / 130 / 4.7 |
| 1 | `shuffle` | 0.85M | 0.89M, lag 281 s | 82, 129, 218, 234 | 427 / 187 / 7.3 |
| 1 | `old-forks` | 0.90M | 1.20M | 21, 25, 25, 24 | 44 / 74 / 1.2 |
| 1 | `search`, keyed | about 1.3M, then **none** | a batch failed for 120 s | 34, 65, 65, 63 | 359 / 242 / 3.7 |
| 1 | `islands`, keyed | about 1.3M, then **none** | | up to 209 | |
| 2 | `hops` | 1.50M | 1.40M, 146,000 refusals | 40, 50, 59, 62 | 130 / 117 / 3.7 |
| 2 | `old-forks` | 0.93M | | 22, 26, 25, 28 | 81 / 72 / 1.1 |
| 2 | `search`, keyed | 0.70M | | 52, 41, 42, 103 | 219 / 159 / 3.3 |
| 2 | `islands`, keyed | 1.01M | | 44, 123, 133, 239 | 277 / 211 / 5.3 |
| 2 | `search`, no compact node for 900 s | 1.39M | refused after 40 s | 269, 548, 827, 944 | 68 / 74 / 1.4 |
| 3 | `chains`, keyed | 1.50M | | 60, 65, 56, 109 | 131 / 191 / 4.2 |
| 3 | `search` | 1.5M, falling to 0.7M | holds, lag 8 s | 52, 57, 27, 31 | 164 / 78 / 2.0 |
| 3 | `search`, keyed | 0.98M | | 27, 29, 32, 69 | 271 / 160 / 3.2 |

The figures of 0.3.0 are from earlier runs on other machines, with other generators of like shapes, so they show only what kind of change there was.

- **Both keyed runs of the first wave stopped at 945M nodes**, with refusals and a merge lag of 0. The likely cause is that the levelled table of rows fell behind until a partition had
  96 recent runs. The second wave's keyed runs did not get that far: each had an ingest machine that lost 40 to 50% of its time to its host, so their rates say little.
  Keyed `chains` passed a billion nodes in the third, with no retry.
- **One ingest machine set the pace in the third wave's `search` runs.** Its host took 39% and 25% of its time, and it was 11% and 7% idle while its peers were 29 to 63% idle. No partition moved.
  Spreading by load compares the processes' CPU time, in which a node that gets less time looks no busier. How long appends wait for the CPU would be the measure to try. That wave also had the
  [new door](overload.md), and no run shows `search` on undisturbed machines, so a fault of this code is not ruled out.
- **`old-forks` got worse.** Beside the second wave, 0.3.0 averaged 1.28M over its first 420 s, and this code about 1.16M. The cache of heads gave up a fifth of its memory to the owner's logs, which
  is the likely cause. The lower threshold moved the merges to the compact nodes, and gained 3% at most.
- **With no compact node** the owners' CPUs were full, and they read half the log back from the store, having fallen behind their memory.

## After the second round of work

[Ingest's CPU](ingest-cpu.md), [parents](finding-parents.md), [the rival](pull-against-push.md), [shares of the levels](sharing-the-levels.md) and [the balancer](balancing.md) have entries of their own. With all of them,
12 of 16 runs kept 1.5M nodes/s, where 4 of 9 had. [Scale](scale-to-0.7.0.md#at-15m-nodess) has the table. Its rows for keyed `hubs` and for `old-forks` at the default memory are of a build with
[hurried commits](commit-protocol.md#hurried-commits). The other runs of those waves are in the entries on that and on the balancer. A run of keyed `sleepers` never began, because one generator's machine was lost.

- The levels keep pace in `chains`, `search`, `hubs`, `old-forks`, `hops` and, in waves, `scatter`. They creep up in `rerun`, and fall behind in `islands`, `relay`, `shuffle` and the keyed forms of `hops`, `rerun` and `islands`.
- They fall behind with compact machines only 50 to 80% busy. Windows whose paths share blocks are not cut, and the oldest may be on the 2-core machine. A second full window may also wait there for the first one's memory, which was not confirmed.
- In `scatter`, `shuffle` and the keyed shapes, owners are over half busy and leave their merges to the compact nodes, which then read up to 53 bytes a node more.

The two sections below are as they stood before that work.

## What is left, and why

- **`rerun`:** the upper levels read 60 bytes and make 2,800 requests for each million nodes, to write 10 bytes. Their spans are short and scattered, and 32 KiB gaps turned bytes into requests.
- **`search`, `shuffle` and keyed `islands`:** the lowest level reads 135 to 360 bytes a node to copy 5 to 37. Every block holds a few trunk nodes, so a block is read whole, and again for each
  window that wants some of it. Pulling cannot cure that.
- **The rival was not built then.** In it the owner writes the shared pieces of blocks to a spill file, sorted by their upper anchor, as it merges. It is aimed at exactly those reads. It was
  [built later, and lost](pull-against-push.md).
- **`old-forks`** is bound by the ingest nodes' CPU once parents no longer fit in the cache. Each is then a read of the store. The profile is flat: the allocator has 12%, and the search through
  the recent runs 5%.

## What failed

- A first copy of a slow request after 45 ms broke three stories, and was taken back.
- Builders take turns, and three of them wrote 13, 10 and 11 GB in the run of `chains`. But in a load of 6M nodes into one partition, one of four still built 90 to 94% of the bytes in three runs of four.
  Probably one window takes nearly all of so short a load, and a window is never split.
- `verify` did not look again at rows that a repair had joined. The new lists of copies showed that, but the fault was older.
