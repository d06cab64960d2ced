# Checkpoints bound what an heir reads

## The problem

A light partition is merged once in a minute or two. So an heir needed the directory of every slot of that time, and a read for its own pieces in most of them. The dead log's collector then read every directory again.

The measurements are the two stories with long logs in `failures/fleets.rs`, with one seed. Nine owners have 360 partitions, each with an append every 2 s, on a simulated store with the delays of S3.
Each log has about 1,000 slots. The requests are those of the 10 s after a kill, or of the 20 s after a cold start. The simulation charges nothing for CPU, so its waits are lower bounds.

| | a third killed, before | after | cold start, before | after |
|---|---|---|---|---|
| partitions that move | 114 | 115 | 360 | 360 |
| directories read by owners | 7,493 | 517 | 12,128 | 1,842 |
| pieces read by owners | 4,624 | 110 | 13,353 | 989 |
| directories read by compact nodes | 6,300 | 366 | 20,436 | 909 |
| reads of checkpoints | | 386 | | 801 |
| all requests beyond calm | 23,712 | 6,762 | 66,289 | 23,566 |
| the same for each partition | 208 | **59** | 184 | **65** |
| longest wait, s | 2.1 | 1.6 | 3.0 | 2.6 |

Checkpoints are the only difference between the two builds. In the next 10 s the requests beyond calm were alike: 2,900 and 2,300 after the kill, and 15,100 and 16,000 after the cold start. Those are merges, which have to read the pieces' bodies.

**The target of 40 requests for each partition is missed.** Of the 59, about 13 still read the log or its checkpoints. Most others are the takeover itself, with its reads of the manifest and the descriptor, and compact nodes that end epochs and merge them.

### With real processes

These are single runs on the stand-in store: nine owners, 1,000 trees and 1,000 batches a second. The machine's load was 100 to 230 on 32 cores, so the waits say little. Every answer and count was right.

| fault | build | longest wait, s | normal after, s | more requests for each takeover |
|---|---|---|---|---|
| a third killed | release, before | 3.9 | 3 | 68 |
| | development, with checkpoints | 4.7 | 4 | 22 |
| a cold start 30 s later | release, before | 11.6 | 13 | 120 |
| | development, with checkpoints | 15.6 | 24 | 75 |
| a cold start alone, both side by side | development, with the store denying the checkpoints | 22.3 | 28 | 98 |
| | development, with checkpoints | 11.3 | 14 | 51 |

**The first four rows show fewer requests and longer waits.** Their builds differ, and the second ran beside the creation of 10,000 trees. Only the last two rows compare like with like. No run met the longest wait of 3 s.

## The design

After each 32 slots, the writer stores a copy of their directories and of their pieces' starts, under the number of the first slot. It is cut into pages of 256 KiB by partition, and its first read brings a small one whole.

| choice | other option | why |
|---|---|---|
| A fixed number of slots | Every 2 s, as first planned | A reader can compute the names, so nobody lists checkpoints. No timer is needed, an idle owner writes nothing, and the cost is a fixed share of the log's. A busy log takes 1.5 s for 32 slots |
| It stands only for slots that a listing shows | Trust it, as an owner's reply is trusted | An heir finds a slot that has lost both copies before it acknowledges a child. With trust, that would show only at the merge. The price is one listing for each 1,000 slots of a pass |
| Pages by partition, in a cache | A range for each bucket of the placement | Takeovers wait for appends, so an heir makes many passes for a few partitions each. With whole pages, the later ones read nothing. A query node that wants one partition reads one page |
| Heads only in starts of up to 4 KiB | All heads | They are a tenth of a busy log. Its newest heads come with the last slots |
| In the pass, below all its callers | In the takeover | Query nodes and mergers gain too, and the proofs of an end do not change |

The other options were reasoned about and not built. A start has its piece's ties, and the heir checks them as before.

A place only ever has one slot. So a checkpoint that lands in an older copy of the store says nothing false of any slot that is there. The log's end is found as before, and only then are slots taken from checkpoints.

A listing does not show damage. If both copies of a slot are damaged in its directory or index, an heir now goes on, as it already did after a release or with damage in a body. `verify` reads the slots and names it.

## What failed

The first version waited for each checkpoint until the store's deadline. With a store that refused only checkpoints, a takeover then took 7.8 s. Now a pass turns to the slots once no checkpoint has come for a second, or for four of the node's slow lookups.

## A calm that was not calm

Both stories of a third's return failed at first, with 51 and 64 requests for each takeover against a bound of 50. They measured the calm load in 8 s just after the set-up, whose length depends on luck.

| build and set-up | calm, requests a second | all requests in the 20 s after a killed third returns | beyond calm, for each takeover |
|---|---|---|---|
| no checkpoints | 1,092 | 25,613 | 33 |
| checkpoints, a slow set-up | 943 | 26,234 | 64 |
| checkpoints, a quick set-up | 864 | 25,612 | 72 |

So the totals had hardly changed. The stories now use the first figure as a constant. **But a return really costs about 70 requests for each partition, with or without checkpoints,** and [the earlier figures](stored-placement.md#in-the-simulation) are too low.
The table at the top has a calm that was measured after 70 s. With the quick set-up, its 59 and 65 were 48 and 57, and its waits 1.8 and 2.4 s.

## Cost

These are computed at $5 for a million writes or listings. A slot takes three writes with its record, so checkpoints add 1%.

| for each owner | a month |
|---|---|
| a light log, with a slot every 140 ms | $2.90 |
| a busy one, every 47 ms | $8.60 |
| its collector's listings, about one a minute | $0.25 |

The cache takes up to a 64th of a node's memory, and fills only when that node reads a long log.

## Not done

- **No run with 10,000 trees.** Two were begun, and had not created them after 280 and 200 s on the busy machine.
- **Takeovers are not admitted in turns.** That can gain only where CPU is short, which the simulation does not show. It would be one semaphore at the top of `Partition::take_over`. A takeover that waits for a slow owner's release would hold its turn for seconds.
- The models do not have checkpoints, since these decide nothing.
