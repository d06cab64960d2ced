# A store that goes back in time

## The problem

A script put a copy of the store back under running nodes. A query node then served a lost node under an id that had been given out again, and an ingest
node acknowledged appends into slots past the restored log's end, where no reader looks. Over an emptied store the nodes carried on as if nothing had happened.
The manual said to stop every node first, but a forgotten node or a failover to a lagging replica does the same.

[ids.md](ids.md) has the cure for the ids. That is not enough: caches are also keyed by file, and a restored manifest gives the same job numbers to other files.

## Noticing

| option | verdict |
|---|---|
| The stores' marker | Shows an emptied store, but a backup has the same marker |
| Versions of manifests and descriptors must not fall | Free, and kept. But a node that is idle or paused misses it once the new history has passed the old numbers |
| Each fence names the one before, and readers walk the chain | Exact for each log. It needs the chain in the manifest, and a read for each partition before a cached answer |
| The heartbeat as a counter | Others delete a paused node's heartbeat, and it is overwritten blindly, which would hide the loss |
| One shared object with a version vector | The same as the next, with contention |
| **An object for each node, raised by compare-and-swap** | Chosen. Nobody else writes it, so no later history can overtake it |

The witness is raised every 4 s while the node is in use, and for some seconds after, so that all that it has learned is older than its last count. That is about
$3.50 a month for a busy node at S3's prices, and nothing for an idle one. It is read beside the descriptor, which no answer trusts for over 6 s, so it adds no round.

## Acknowledging

A check every few seconds still acknowledges thousands of batches. The first thought was that an exact check must follow the write, which adds a round trip to every
acknowledgement. It need not. If the check begins after the batches came and passes, the restore happened while they were in flight, and they may count as saved just
before it and lost with the rest. So the read runs beside the write, and a read is faster. It costs a twelfth of the write.

It reads the slot before, and not the witness: that shows a loss of any length, and one object allows only so many reads a second. But a restore can spare a quiet
log and lose a parent in another. So after a second of silence the owner reads the witness too, and does both before it writes. That costs a sparse writer one read's time.

Two things failed in the simulation.

- **The stray slot.** The write that runs beside the failed check lands past the restored log's end, and looks exactly like a hole. The first cure was to delete it,
  but a hedged copy of the write can land after the delete. It is overwritten with a void slot, which a late copy cannot replace and readers do not count.
- **A node that had stopped went on.** Its router retried the append, took the partition over from its stale view, whose last slot was the stray, and wrote a fence
  behind it. The real server exits within milliseconds, which would have hidden this in most runs. A stopped node now writes no slot, and a takeover reads the witness.

## Holes

Slots are written in order, so any later slot proves that a missing one was there. Probes already go out two or more at a time, so waiting for the next one
while the manifest is read shows a single missing slot almost for free. A wider hole takes a listing, at the price of twelve reads. With one in every proof, a compact node's 8 proofs a second would
cost $100 a month, and steady key lookups $2,600. So the log is listed where a wrong end does lasting harm, at a takeover and before calling a node unknown, and otherwise
every 10 s. Slots that vanish from the very end leave no trace, except in the nodes that saw them, which stop.
