# Shorter commits for writers that wait for each other

## The problem

In `relay`, `beam` and `shuffle`, a batch cannot be sent before another writer's is acknowledged, and one is due every 250 ms. So 1.5M nodes/s needs a mean round trip well under that.
A commit alone took 195 to 220 ms on 32 cores, and [its two copies](heavy-slots.md) were half of it.

## The limit

[A script](shorter-commits/limits.py) draws the stand-in's S3 latencies for a log of 45 MB/s. These are the mean ms from a batch's arrival until its slot and all earlier ones are saved.

| a slot is cut every | copies sent | 47 ms | 28 ms | 14 ms |
|---|---|---|---|---|
| two keys, and the third once the second is late, as before | 2.1 | 125 | 114 | 114 |
| the third key as soon as one copy has landed | 3 | 112 | 96 | 89 |
| any two of three keys | 3 | 93 | 76 | 69 |
| **each of the two keys twice** | 4 | 89 | **73** | 64 |

More slots alone gain nothing, since each waits for all before it. The record and the looks then take 40 to 44 ms together, when each is sent twice.
So the limit was about 155 ms, and is now 115. The engine was within 25 to 40% of the old one, so the policy had to change.

Any two of three would need fewer bytes. But a slot in the third key counts by itself, so that key must not get the only copy, as the model `place` shows. It was not built.

## What landed

- **An awaited log sends each copy of a slot twice.** The two attempts are the hedge that any slow write gets, so no step changes its order and the models are unchanged. The loser is left to finish, which keeps its connection.
- **It does so only while its first copies usually take under 80 ms.** One rule thus covers full cores, a full link and a slow store. The trials below had no such rule. It is reasoned, and was not timed against its absence.
- **A log stays awaited with few batches.** It needed six in a slot, and writers that have fallen behind send few and large ones. This was read from the code, and not timed by itself.
- **A parent's partition is looked up once for each bank.** That lock had 0.7% of an owner's CPU in `relay` and 1.3% in `shuffle`. The gain is below the noise, and was not timed.

A light or merely busy log sends nothing more. An awaited owner makes about 64 more writes a second, which cost $830 a month, and uploads twice the bytes for its log.

## On 32 cores

[`trial`](shorter-commits/trial) ran the main job for 14 s with [switches](shorter-commits/switches.patch) on f34497fd. Each row is **one run**, in the order given, and times are in ms.
The host's load changed during the series. The last column is how long the machine's cores waited for it, in that group of two or three runs.

| shape | switches | M nodes/s | ack p50, p99 | parents, commit | encode, write, order, look | waited, s |
|---|---|---|---|---|---|---|
| `relay` | none | 0.72 | 5,218, 9,574 | 75, 350 | 51, 126, 21, 82 | 566 |
| | twice | 0.63 | 5,217, 9,094 | 91, 276 | 40, 92, 8, 66 | |
| | the third key after 70 ms | 0.81 | 5,281, 8,614 | 45, 329 | 45, 122, 15, 79 | |
| `relay` | twice, and all four small ones | 0.65 | 6,913, 10,990 | 73, 446 | 63, 127, 28, 107 | 715 |
| | no naps | 0.84 | 4,667, 8,706 | 47, 335 | 43, 124, 23, 68 | |
| | twice, and freed memory kept for 10 s | 0.49 | 7,203, 12,712 | 110, 444 | 55, 124, 16, 91 | |
| `shuffle` | none | 1.05 | 3,900, 5,656 | 154, 318 | 30, 129, 17, 71 | 128 |
| | twice | 1.47 | 516, 1,204 | 120, 242 | 17, 98, 8, 54 | |
| | twice, and all four small ones | 1.46 | 631, 1,457 | 120, 250 | 20, 99, 8, 58 | |
| `beam` | none | 1.50 | 237, 630 | 11, 195 | 10, 95, 14, 39 | 16 |
| | twice | 1.50 | 168, 294 | 10, 151 | 9, 70, 3, 35 | |
| | twice, and all four small ones | 1.42 | 422, 1,238 | 28, 183 | 18, 77, 5, 45 | |
| `relay` | none | 1.45 | 803, 1,890 | 18, 217 | 13, 98, 18, 42 | 34 |
| | twice, and computing at nice 0 | 1.43 | 624, 1,546 | 36, 184 | 17, 74, 6, 42 | |
| | twice, and no naps | 1.51 | 168, 325 | 8, 156 | 9, 72, 4, 37 | |
| `relay` | twice, and seven slots an interval | 1.50 | 210, 486 | 14, 174 | 14, 73, 6, 44 | 18 |
| | twice, and eight I/O threads | 1.50 | 167, 308 | 11, 155 | 7, 72, 3, 37 | |

The four small ones are no naps, computing at nice 0, a call for parents every ms, and encoding at a third of the usual work. None showed a gain, so none landed.
The write and the order fell by 35 to 40 ms in each of the quieter groups, as the limit predicts. **On a busy host nothing helped,** and the rates there differ by more than any switch explains.

## Threads for commits: not kept

On an owner that is short of CPU, every stage of a commit grows, since each of its steps queues behind new appends.
[A patch](shorter-commits/commit-threads.patch) gives the log's writer, the pieces and their connections a runtime of their own.

Two owners had two cores each, and one lost a third of them. They were offered 480,000 nodes/s of `relay` for 11 s, in turn, with [switches](shorter-commits/thread-switches.patch) and with the copies sent twice.

| | nodes/s, in thousands | a commit's mean, ms | an append's median since it was sent | and since it was due |
|---|---|---|---|---|
| without | 485, 444, 465 | 177, 172, 171 | 161, 173, 169 | 263, 820, 581 |
| with | 480, 450, 413 | 129, 138, 133 | 154, 175, 164 | 217, 699, 466 |
| with, I/O threads at nice 5 and computing at 2 | 480, 480 | 125, 130 | 144, 159 | 173, 182 |

**The commit's 40 ms only move to the socket's queue,** where the owner does not count them. That would also hide a slow owner from the rules that relieve it.
The last row is promising. But a thread cannot lower its niceness without privileges, and on a shared machine the I/O threads would lose to other programs. Neither was solved.

## What stands in the way

- **Three 4-core owners lack the CPU for `relay`.** Before these changes it took 1.25M nodes/s there with 71% of their cores, which is 6.9 µs a node with the kernel and the tunnels. So 1.5M needs 86%, and a slow owner leaves them 89%.
- **The profile is flat, and the CPU for a node was not cut.** ZSTD has 23% for events, keys, digests and the replies about parents. Linking has 15%, new pages 10%, and the log's merge 9%.
- **`shuffle` spends 120 ms on its parents** at the full rate on 32 cores, and 18 ms at 0.6M on eight. Its writers may move in lockstep, so that a whole generation asks at once. That was not shown.

## An owner's search for fresh heads

On nine machines, 4% of an owner's busy time in `search` went to `Index::around`. For each head that a query node wanted, it searched the indexes of up to hundreds of kept pieces.
The cache of parents already has each block's piece, so the owner now searches only that one. It still searches all of them for a block that is not cached. The gain was not timed.

## On other machines, and in `shuffle`

Sending twice is a trade, and it is not shown to be the best overall. [On nine machines](one-slow-machine.md#what-stands-in-the-way) `relay` took 3 to 6% fewer nodes with it. [On 32 cores](figures-after-0.10.0.md) `relay`'s acknowledgements took half the time, and `shuffle`'s were slower than with 0.10.0, for an untraced reason.
`QUICK_FIRST_COPY` set to 0 turns it off.
