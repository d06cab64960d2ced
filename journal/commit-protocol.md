# The commit protocol

## The problem

The object store is the only durable state and the only arbiter. A write can fail, succeed, succeed without a reply, or
land a minute after its sender gave up, and a process can freeze at any line for any time. No argument may use a clock.

## Options

| option | cost | verdict |
|---|---|---|
| every writer writes its own objects | 16,000 PUTs a second, about $200,000 a month | no |
| commit by swapping the manifest | two writes in a row, 80 ms at the median; the manifest is rewritten 20 times a second | no |
| several numbered slots in flight | lower latency, but a takeover needs as many fences, and a slot past a gap needs a meaning | no |
| **one numbered slot at a time, created with If-None-Match** | one write; a batch also waits for the slot before | chosen |

One slot at a time puts two writes' tails in each acknowledgement, and the store's p99 alone is 200 ms against a target
of 300. Since a retry must send identical bytes anyway, a slow write can be raced against a copy: the nonce tells that
both are ours. The copy goes out at the 60th percentile of recent writes, so it buys the tail with 40% more PUTs. At the 75th,
acknowledgements had a p99 of 310 to 397 ms on a shared machine.

## The races

1. **A stalled owner wakes.** Its next slot is exactly where its successor put the fence, and fences are never deleted.
2. **A stalled contender wakes** and writes its fence into a slot that was collected. It then reads the manifest, sees
   that the floor has passed the slot, and starts again. It has written no data.
3. **A reader takes a collected slot for the log's end.** It reads the manifest after the miss, and accepts the end only
   if the floor has not passed it.
4. **A reply is lost, or a 412 or 409 comes back.** The writer reads the slot's first 22 bytes. Its own nonce is success,
   another is a takeover, and nothing there means try again.
5. **The fate of a write stays unknown.** The owner gives the partition up. The next fence either finds the slot taken,
   and then the batch is saved whole, or takes it, and then the write can never land.
6. **A replaced owner answers from memory.** "This stream was never opened", "there is a gap", "this is a resend" all
   wait for a commit of the owner's own first, which joins the next group and costs nothing under load.

## What turned out simpler than planned

The starting design had every reader check the floor after reading slots, against the first slot that it had read, and
had each query pin a snapshot and publish it for the collector. Working through 1 and 2 showed that a slot refilled by
mistake can only be a fence, or a late copy of the same bytes. **A slot with nodes in it is always genuine.** So:

- Whatever a query finds is committed, and committed nodes never change. A found node needs no check, which takes a round
  off every query for a fresh leaf, and lets the cache hold blocks by id instead of by file.
- Only an absence needs proof, and it is enough that the floor has not passed the *end* that was seen, provided that slots
  below the floor are dropped from the view.
- Pinning buys nothing. A query that finds a file gone rereads the manifest and finds the same nodes by id. Readers
  publish nothing, so an idle tree is silent and a hundred query nodes do not contend on anything. The 12 s of grace only
  spares them the detour, and the simulation also runs with none.

The price is that `Rootline-Snapshot` names the newest view of the leaf's partition when the query ended, rather than a
value chosen when it began. Both hold the same path.

## Who is the owner

Leases for each partition would be 256 objects renewed for ever, even for idle trees. Pings between nodes cost no
requests, but a node that is cut off from its peers and not from the store would evict them all in turn. So each node has
one heartbeat object, everyone lists them, and placement is a pure function of the list. Death is "the ETag has not
changed for 2.2 s of my own time and three of my listings": without the second half, the first listing after an outage
would bury the whole cluster.

The price is four requests a second for each node, about $52 a month, and a listing whose size grows with the cluster. A
node that reaches the store but not its peers keeps its partitions, and appends that must be forwarded to it get 503
until the network heals.

## What the simulation found

Nothing in the protocol above, but several ways for work to be stranded around it. See [simulation.md](simulation.md).

## Hurried commits

**Not shipped.** The code and its story are [hurried-commits.patch](rivals/hurried-commits.patch), against commit 5c77c9b.

On three 4-core machines, `relay` and `shuffle` stayed at 1.36M nodes/s with a quarter of the ingest nodes' CPU idle. Each of their batches needs another writer's acknowledgement, so the guess was that
the commit interval of 140 ms set the pace. In the patch a log notices batches whose parent is in the slot that it has only just written. When those stand for a third of its batches, it commits three times as often for a second.
In a simulated ring of writers, slots then came less than 90 ms apart, against 104 to 128.

Twelve minutes beside 200 queriers, on the same machines, one run each:

| shape | nodes/s, without and with | acknowledgement p50, s | slots for each ingest node |
|---|---|---|---|
| keyed `hops` | 1.48M, 1.50M | 9.8, 0.28 | 14,700, 15,000 |
| `shuffle` | 1.36M, 1.47M | 35, 2.3 | 13,700, 15,200 |
| `relay` | 1.37M, 1.36M | 44, 39 | 14,800, 14,600 |

Two shapes gained, but the count of slots hardly moved, and stayed under the 15,400 that the usual interval allows. So under that load a slot's own assembly and write take about as long as the interval, and
the gains may be the hosts' noise. One store of `relay` lost a quarter of its time in both runs. Alternating runs would tell. The next thing to time is a slot from its first batch to its last reply.
