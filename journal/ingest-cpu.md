# The CPU that every batch pays

## The problem

4,000 writers send 16,000 batches a second, of 94 nodes each. Three 4-core ingest machines were bound by their CPU, and with no compact node they
could not also merge. The aim was 2 to 3 cores for `search`, 4 with keys, and a merge of the log at 0.3 to 0.4 µs a node.

Unless it says otherwise, a figure is from one ingest node on four cores, with a third of that load on three partitions, for 35 s. The machine was shared, and the same
build varied by a third from one minute to the next. So two builds always ran side by side, and only their ratio counts. Profiles are by `perf` with frame pointers.

## Where it went

| µs a batch, `search` | |
|---|---|
| ZSTD, in the slot and again in the merge | 81 |
| waking threads and parking them, partly for the door's tickets | 45 |
| decoding Arrow, 18 of it to make arrays | 40 |
| hyper, axum and the request's record | 45 |
| socket calls | 28 |
| digests | 19 |
| parents | 19 |
| all | 340 |

The owner made under half of the merges in that run. The floor is about 90: 23 for ZSTD with warm caches, 28 for the sockets, and 40 to parse, link, hash and copy once.
Most of the distance to it is cache misses. A batch is the only work that its thread has been woken for, and ZSTD then takes more than twice as long as in a loop.

## Codecs

By themselves, on the benchmark's events, for each node:

| | 94 nodes: bytes, ns to compress, ns back | 752 nodes |
|---|---|---|
| none | 82 | 82 |
| ZSTD 1 | 27.3, 245, 111 | 24.3, 172, 72 |
| ZSTD −1 | 39.6, 171, 68 | 36.5, 157, 57 |
| LZ4 | 46.4, 161, 28 | 42.3, 240, 40 |

A cheap codec in slots would save 8 µs a batch for 12 to 19 more bytes a node, and the link costs CPU too. Longer matches and smaller tables gained nothing.
Another CRC-32C would save 2 ns a node. Payloads were already unsigned. What the table does show is that the second compression buys 3 bytes for 280 ns.

## What changed

| change | before | after |
|---|---|---|
| A join keeps its blocks' compressed events and keys as **parts**. Rows are merged 1,024 of each input at a time, and not through a heap | merge with keys: 1.33 µs a node, 55 bytes | 0.45 µs, 58 bytes |
| With that, keys and kinds are no longer checked for being text at each use, and a digest visits only the nodes that it takes | the node, with keys and all merges: 440 µs a batch | 322 |
| Appends in our clients' layout are read straight from their buffers | 39 µs | 15 |
| A slot's blocks are compressed 512 KiB at a time on a compute thread | 105 µs to encode | 86 |
| The door's tickets travel once they are an eighth of all, and not nearly each by itself | 4.7 µs on the I/O threads | 1.0 |
| A waiting append wakes for a new roster, and not every 100 ms | not measured by itself | |
| The last four together | 417 µs a batch | 356 |

The three single figures are from the profiles of two runs, scaled by a function that had not changed.

- **Parts.** Not joining at all would be cheaper still, but a path would read eight times the heads. Parts keep one head and one read. A reader of a few nodes now
  decompresses only their parts, and a reader of all pays 39 ns a node more. Blocks of under 4 KiB are still compressed anew, since there it gains much more.
- **The digest of a joined block** is its parts' digests, if they agree on which kinds are rare. Otherwise the events are decompressed to make it, so a burst of faults in one batch
  costs a query no more than it did.
- **A joined block's sum** is its parts' sum, so the merge's balance no longer checks its nodes afresh. The bytes are copied under their checksums, and `verify` still adds them up.
- **The direct reader** is a second way to read Arrow, which is a cost. It declines whatever is unusual or malformed, shares the loop over rows with the general one, and is tested against it
  with every byte of a batch changed.

## All together

With no compact node, so that the owner makes every merge. The new build also has the packed ancestries of [parents](finding-parents.md), which matter most in `rerun`.

| before, after | cores | the merge, µs a node | bytes written for each node | bytes stored |
|---|---|---|---|---|
| `search` | 2.03, 1.44 | 0.81, 0.28 | 66, 69 | 31, 33 |
| `hops` | 2.07, 1.44 | 0.82, 0.27 | 63, 66 | 28, 31 |
| `rerun` | 2.29, 1.70 | 1.09, 0.47 | 79, 81 | 33, 35 |

The merge meets its aim, but for `rerun` and keys. **Ingest misses:** without the merge, the whole load of `search` takes 3.9 cores, from 4.9.

On three 4-core machines, keyed `chains` at 1.5M nodes/s beside 200 queriers, for 70 s, one build after the other:

| | ingest's cores | acknowledgement p99 |
|---|---|---|
| before | 5.6 | 0.71 to 0.82 s, by generator |
| after, with the owners making about half of the merges or more | 5.0 | 0.46 s at the one generator that was read. An earlier run with 5 s of warm-up, not 20, gave 0.73 to 0.96 |

Each machine's network took another 1.1 to 1.3 cores, so there a byte for each node costs about as much as a µs for each batch.

## An owner that had fallen behind stayed behind

With cheap merges, keyed `search` with no compact node still fell to 1.2M nodes/s, and the merge's lag reached 74 s. One owner merged 58 MB in 8.7 s for each partition, with half a second of CPU.
A merge that must read its slots back reserved 167 MB of the 180 that all had, so three partitions took turns, and the further behind they were, the more they had to read.

A run's writer now holds three files at most, not four, and an ingest node gives its merges 17% of its memory, not 9%, mostly from the replies that it seldom sends.

| no compact node, 12 queriers, one run each on other machines | nodes/s | refusals | merge lag | acknowledgement p99 |
|---|---|---|---|---|
| keyed, before, 290 s | about 1.15M | 98,000 | 74 s | |
| keyed, after, 270 s | 1.49M | none | 6 s, flat | 1.8 to 3.5 s |
| no keys, after, 180 s | 1.50M | none | 6 to 10 s | 0.34 to 0.37 s |

In the keyed run the busiest machine was 7 to 16% idle. It seldom had to read a slot back, so it does not show an owner catching up. On one machine, with a link of 110 MB/s, neither build fell behind.

## Tried, and not kept

| trial | result |
|---|---|
| Two I/O threads on four cores | 2 to 4% less CPU, and a worse p99. It had been 10% while they also compressed |
| One I/O thread | did not hold the rate |
| The allocator keeps freed memory for 10 s, not 1 | 0 to 5% less CPU, for 6 to 8% more memory |

## What is left

Of 300 µs for a keyed batch on separate machines, ZSTD has 70, hyper and axum about 45, the scheduler 25, socket calls 20 and Arrow 18. Nothing else has over 10.
Row pages pass through ZSTD four times or more, though their hashes are random, and packing their bits might save a tenth, by estimate, where there are keys. Beyond that it takes larger batches.

## With the shared log: 2 µs a node is missed

At 1.5M nodes/s on two owners, a keyed node of `search` costs 4.5 µs, against 4.3 to 4.8 in 0.7.0. Without keys both take 3.5, and keyed `hops` takes 3.6 against 4.0.
These are the few runs that [ended](shared-log.md#against-070). The profile is flat: making blocks has a fifth, the log's merge a fifth, and the I/O threads the rest. ZSTD has 20% in all, and nothing else over 5%.

I guessed that waking a thread for each append was the cost, since the model owner gained most by polling. So idle I/O threads slept until the next tick of 2 ms
([the patch](rivals/coalesced-wakeups.patch)). One owner took 500,000 keyed nodes a second, and each pair ran side by side on a busy machine.

| I/O threads | cores | with the tick |
|---|---|---|
| 32 | 1.88 | 1.79 |
| 4 | 1.72 | 1.71 |
| 2 | 1.59 | 1.57 |

The p99 was worse in each pair, so it was not kept. Blocks and merges alone take 1.3 µs. So 2 µs needs clients that send finished blocks over one stream, which was not built.

## Compact batches and fewer wake-ups: 2 µs is still missed

`shared-log/compare.py --cores 4 --perf` pins two owners to four cores each, on a quiet 32-core virtual machine. They take keyed `search` at 1.5M nodes/s, in batches of 94. Each figure is µs a node from **one run** of 14 s.
There were two machines, of which the second was about 15% slower. A busy owner leaves the log's merge to a compact node, so that is given apart.

| part | before, second machine | Arrow, first machine | compact, first machine | compact with naps of 1 ms, second machine |
|---|---|---|---|---|
| HTTP | 0.82 | 0.44 | 0.39 | 0.40 |
| the clients' sockets | 0.19 | 0.17 | 0.15 | 0.17 |
| decoding | 0.18 | 0.18 | 0.30 | 0.32 |
| routing, turns and timers | 0.30 | 0.22 | 0.20 | 0.24 |
| parents, with their calls | 0.28 | 0.24 | 0.21 | 0.24 |
| linking | 0.11 | 0.09 | 0.09 | 0.09 |
| compressing events | 0.56 | 0.48 | 0 | 0 |
| keys, digests and sums | 0.35 | 0.30 | 0.25 | 0.30 |
| rows and pieces | 0.16 | 0.12 | 0.11 | 0.12 |
| the store's client: uploads and looks | 0.21 | 0.18 | 0.16 | 0.18 |
| waking threads, and what fits nowhere else | 0.50 | 0.55 | 0.61 | 0.36 |
| **all, without the merge** | **3.65** | **3.06** | **2.45** | **2.41** |
| the log's merge, wherever it ran | 1.03 | 0.95 | 0.63 | 0.72 |

No queries ran, so the tails that owners send to query nodes are not in it.

| change | by itself |
|---|---|
| An append skips axum's router and four layers, each of which cloned the boxed services inside it | HTTP takes 0.40 for 0.82. The smaller body is about 0.05 of that |
| It has two timers in the engine, and not four. Hashes and short inputs get no Huffman table | about 0.06 and 0.09, from the profiles |
| A **compact batch** carries its events as a block stores them. The owner expands them, checks them like any others, and keeps the frame | 3.06 to 2.45. By calculation it has 45 bytes a node, against 160 in Arrow |
| All I/O threads together park at most once in 0.6 ms, and nap until their turn | 2.81 to 2.42 with 0.3 ms, and to 2.41 with 1 ms. The median acknowledgement took 3 and 10 ms longer |

With Arrow and 32 threads, as in `rootline bench`, all this took an owner from 3.80 to 2.65 µs on the second machine, or from 4.66 to 3.37 with its merges.
Before the naps, compact batches of 937 took 1.54 µs, and those of `shuffle` 4.12, of which parents and linking had 1.5. That filled the four cores, and acknowledgements took 0.6 s.

A sender's frame is stored only if its events have the very bytes that our encoder gives them. Otherwise a padded number could make a resend conflict, or a merge fail to balance.

| tried, and not kept | result |
|---|---|
| Two I/O threads on four cores | 2.45 to 1.95, the best figure of all. But nearly all of a compact batch's work is on those threads, so it could halve what a machine can take |
| All threads nap until a common tick of 2 ms | 2.81 to 2.31. It delays a lightly used node too, unless appends are counted |
| The allocator keeps freed memory for 10 s | 2.45 to 2.38, which is within the noise |

**Wrong guesses.** The section above found that the tick gains nothing. That machine was busy, so its threads waited for cores and found several appends each time anyway. The same trial on a machine with
a load of 115 again showed nothing. It follows that a full node is cheaper for each append than these half-idle ones, but that was not measured. I also expected compact batches to gain about 1 µs. Expanding
the events takes back a quarter of what compressing them cost.

**What is left.** The batch of 937 shows that a request costs about 95 µs, and a node 1.4 µs with the fixed work of slots and calls. No function has over 6%. The model owner's 0.54 µs has no HTTP, no other owners, no
digests and no store. Several batches in one request would remove most of the 95 µs, but a worker with 375 nodes a second has only one to send.
On separate machines with tunnelled links, 100 bytes sent cost as much as 1 µs, and an owner sends 150 bytes a node to the store. Of those, 38 are the keys' index rows in two copies.
