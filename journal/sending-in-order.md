# The main job: where 32 cores go, and sending in order

## The problem
After [the last round](read-path.md) the warm p99 in `search` was 0.51 s against a target of 0.3. It had hardly moved, though replies had shrunk by a fifth and were meant to leave oldest first.

Loaded figures are from `compare-reads` on a virtual machine with 32 cores, which also runs the store and the load. Unless a range is given they are single runs of 8 to 10 s, with seed 5209. Two runs of one build gave 922 and 930 queries
a second, and p99s of 375 and 336 ms. Figures marked *busy* are from a small load on a machine with a load average near 100, so trust their counts and not their times. The benchmark's queriers and checks were not changed.

## Where the cores went
In `search`, at 671 queries a second:

| | cores | |
|---|---|---|
| query nodes | 8.1 | 14 ms a query |
| ingest nodes | 7.4 | |
| the generator | 7.0 | its writers, its queriers, and the checks on idle cores |
| the store | 2.0 | |
| compaction | 0.3 | |
| not attributed | 1.9 | The rows above are means over the whole phase, with its start and its end. The machine's ten busiest seconds had 15.7 cores in user code and 11.0 in the kernel |
| idle, and taken by the host | 4.7, 0.1 | |

| a warm query node's CPU (*busy*) | `search` | `shuffle` |
|---|---|---|
| writing to sockets | 42% | 38% |
| of all CPU, the kernel's copy and its zeroing of pages | 15% | 10% |
| finding the leaf, proving the path and looking up its parts | 16% | 22% |
| encoding the path's end | 8% | 10% |
| requests to the store | 5% | 6% |

So under half of the sockets' cost was copying. The rest was packets, timers and wake-ups. In the generator too, wake-ups and switches (17%) cost more than the copy (8%) and the hash that the checks need (4%).

**The slowest 1% were not waiting for the store.** They had their first byte after 79 ms of 541, and 0.7 rounds. Hot, fresh and unseen leaves had the same p99. But that of rare kinds was 398 ms, of logs 489 and of all events 585.
In the order of arrival those would be alike, so the queue was not keeping that order.

## The roofline
A reply has 9 MB. [A program that only moves bytes](read-path/sockets.c) needs 0.3 to 0.5 ms of CPU to send a MB and as much to receive it, so a query costs 6 to 9 ms in all. Appends, the store and compaction leave about 19 cores.
That allows 2,100 to 3,200 queries a second, and a mean of 0.06 to 0.10 s. In a strict order the p99 is then set by the store: the first byte of the slowest 1% takes 0.11 s. So **the floor is about 0.12 s.**
The earlier entry's floor of 0.27 s took the ratio of 1.9 between p99 and mean for a law, but it was the bug.

## Each change by itself
Each part of a reply crossed a channel from the task that made it to the connection's. The connection gave up its turn whenever that channel was empty, which was after every part, and then went on without a turn.
So most replies were in fact served alike. Now the connection runs the sender itself, and a reply that has lost its turn asks for another.

| warm `search`, one machine | queries a second | p50 / p99, ms | p99 of rare / all | CPU ms |
|---|---|---|---|---|
| before | 733 | 253 / 494 | 414 / 623 | 11 |
| **no change of task,** with gathered writes, turns of 512 KiB and 16 at once | 922, 930 | 205 / 375, 204 / 336 | 323 / 386 | 10 |
| that without gathering | 966 | 199 / 340 | 321 / 394 | 9.1 |
| that with 8 turns at once, one for each thread | 975 | 197 / 319 | 314 / 328 | 9.9 |
| that with turns of 2 MiB | 1,052 | 180 / 329 | 286 / 393 | 8.8 |
| that with **Reno on loopback** | 1,154 | 166 / 270 | 254 / 316 | 8.3 |

Each of the last four rows differs from the second in one thing. All four were taken, with turns of 1 MiB, since 2 MiB doubled the p99 of the first byte.

**Reno's gain is only for clients on the same machine,** and only where BBR is the default. BBR paces packets with a timer, which is dear in a virtual machine. Listeners on other addresses keep the system's choice.
The last round tried Reno and took its 10% for noise. The stand-in store's listener has it too, which was not measured alone.

| change | measure | without | with |
|---|---|---|---|
| A new query node hedges after 20 ms, not 40, until it has timed the store | cold burst p99 in `search`, ms | 530, 577, 584, 595, 642 | 496, 502, 549 |
| A trunk is named by its span, and not by one node in it | share of a warm node's CPU in `shuffle` (*busy*) | 6% | none |
| A long span stores its rare events beside its keys | query nodes' CPU s in a cold burst in `shuffle`, while the host took 4 to 8 cores | 13.7, 18.0 | 11.8, 12.3, 12.8, 15.8 |
| Owners send the events of unmerged blocks | 200 trees (*busy*): store reads a query; a fresh leaf's p99, ms | 1.6; 100 | 0.23; 63 |
| | `relay` with one querier (*busy*): reads a query; a fresh leaf's p50 and p99 | 16; 69, 135 | 13; 68, 290 |
| A slow owner is waited for | see below | | |

The stand-in's delays are independent, so a real store may reward the early hedge less. The stored rare events serve only a filter that keeps exactly the span's rare kinds.
The owners' events cost the ingest nodes nothing that showed: 21.6 CPU s without, and 21.8 with half as many queries again.

## The slow first bytes in `relay`
They come with slow acknowledgements. In three runs those had p99s of 1.04, 0.49 and 2.06 s, and the slowest 1% of paths had their first byte after 1.43, 0.10 and 1.10 s. Hot leaves were spared in the last, which had all the changes here.
So I take it that an owner stalls, **and why is not traced**. Freezing one gives the same picture: fresh leaves take up to 12 rounds and 0.8 s (*busy*).
A query node gave an owner 80 ms, and then found the log's end in the store and read all its unmerged pieces.

That is right for an owner that is frozen, and wrong for one that is overloaded. At 15 million nodes a second a query node's reads rose tenfold while it answered a quarter as many queries, which this would explain.
So once an owner has answered late, it gets 0.5 s for its indexes. Heads and events, which the store gives in one round, still get 80 ms. A story shows that the log is then not read. It was not run at that rate again.

## Options that lost, and wrong guesses
| | result |
|---|---|
| [Gathering a reply's buffers into one write and one HTTP chunk](rivals/gathered-writes.patch) | I expected this to be the main gain, since a reply had 400 chunks. 926 queries a second against 966 without it |
| [Prefetching into the cache's free room](rivals/prefetch-into-free-cache.patch), past the prefetches' own share | By estimate a cold burst uses that share up. Its p99 was 577 and 642 ms, against 530 to 595 without |
| 16 I/O threads for each query node, with 24 turns | 1,021 a second, p99 344 ms |
| Huge pages | 966 a second, p99 333 ms. One cold burst in `shuffle` took 9.2 CPU s against 13.6, but the host disturbed both |
| Query nodes at the usual priority | 1,012 a second and p99 296 ms, with acknowledgements 9 ms slower at the median. Commits come first |
| A send buffer of 256 KiB, with Reno | 1,103 a second, p99 383 ms against 270 |

## After
[Performance](../docs/reference/performance.md) has the final runs, on seed 7321 and with the other changes of that day. **They did not repeat the trial's 270 ms.** The p99s were 366, 432 and 545 ms at 902, 821 and 819 queries a second,
while the host took 0.3, 0.8 and 1.8 cores. The trials had lost 0.1 at most. They also lasted 11 s against 20, so they had less compaction beside them (0.3 cores against 0.7) and fewer reads a query (2.1 against 3.6).
The four choices were never run together against each alone, so they may not add up: one turn for each thread may leave threads idle now that writes are quicker. That is the first thing to try.

The order does hold: rare kinds and all events have p99s within 11% in two runs, and 24% in the third. The p99 is still 1.6 to 2.2 times the mean, which I put down to the rate varying from second to second.
Stored bytes in `islands` were 3.2 for a byte of body, against 2.8 in the last round. The rare events should be about 2% of a long copy, but their part was not measured.

Other shapes, before these changes:

| | `hubs` | `comb` | `old-forks` | `backtracking` | `rerun` | `scatter` | `chains` | `hops` | `shuffle` | `relay` |
|---|---|---|---|---|---|---|---|---|---|---|
| warm p99, ms | 405 | 419 | 445 | 424 | 525 | 548 | 646 | 674 | 837 | 972 |
| cold p99, ms | 597 | 594 | 552 | 702 | 703 | 1,319 | 1,190 | 1,458 | 2,072 | 1,502 |

## What is left
- **A cold burst on many lineages is CPU:** 50 to 60 ms a query. In a small one (*busy*), encoding short spans and blocks took 26% and store requests 20%. Page faults, in those and elsewhere, were 19%.
- **Partitions.** With 256 in place of 8, a query made 1.4 reads against 0.3 and took twice the CPU (*busy*). By reading, each partition that paths touch costs about three reads a second, and an owner's partitions are asked one by one.
- **Trees.** Each tree in use costs a query node two manifests a second, and its descriptor every four.
- **A query node that is short of CPU takes its owners for late,** and reads the store: 2.6 reads a query with 500 queriers on 1.3 cores, against 0.23 with 10.
- **No code was deleted.** The caches and read-aheads in `query/` and `lsm/` each still save a round or serve a stored format.
