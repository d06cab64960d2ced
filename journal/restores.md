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

## Two histories

### The problem

A restored tree kept its id and used the lost slots' numbers again. A follower's token turned valid once the new log was as long, and skipped 40 of 50 crashes.
A backup took a restored copy for the tree that it held. And the void slot failed 17 times in 17 on real processes: it was written only if the check said
"gone", not if it met a manifest that had gone back, and the process exits within milliseconds of any check. The story that guarded it ran no compact node.

### Naming a place

| option | verdict |
|---|---|
| Each slot names the nonce of the one before | Exact, but after a merge nothing says which nonce an old slot had, and tokens name old slots |
| A random epoch for each fence, all listed in the manifest | A sparse tree has a takeover for each burst, so the list needs a bound, and then old tokens and backups expire |
| **Epochs, with only the last in the manifest** | Chosen. Fences are never deleted, so the epoch of any old slot is what the next stored slot says it follows: one listing and one read, once for each takeover that a follower has missed. A merge copies one field |
| An epoch for each partition in a token | 5 KB more in a URL at 512 partitions. Their sum takes 10 bytes, and is 0 for all earlier formats, so old tokens need only padding |

The first check of manifests compared the view's last slot, and would have stopped sound nodes: a stalled contender can refill a collected slot with a fence that
follows correctly. Only commits count.

### A stray or a hole

Epochs do not settle this. A log that ends at 10, with a slot 50 of the same epoch, is the same store bit for bit whether 11 to 49 were deleted, or were lost in a restore
that 50 outlived. Any evidence takes a second write.

| option | verdict |
|---|---|
| The owner makes its slot void | Needs the owner to live |
| Always look before writing | Adds a read to every acknowledgement, and a write can still be overtaken |
| An empty slot after each burst, to vouch for the last | Exact, and doubles a sparse writer's writes |
| A slot names its writer's witness | Exact for losses of over 4 s, and blind to a replica that lags by one |
| One or two slots past a gap are always strays | Exact for restores, but a quiet log with a lost slot silently drops acknowledged ones. Three stories rightly failed or would have |
| **Both, by how the slot was written** | Chosen. An owner looks first until its log has been busy for a second, and such a slot shows a hole unless the witness refutes it. On a busy log it takes three in a row, which is under half a second of slots |

What is left is a loss of under 4 s that overtakes a quiet log's write with no request failing. That gives `corrupt`, the safe side.

One read beside a commit was not enough either. A write that lands after the restore, though its check passed before, satisfies the next commit's check, and so on for
ever. So a commit reads two slots, which makes it 7% dearer at S3's prices, and a writer leaves two strays at most. They are not deleted, since a late copy could put them
back: a writer that meets one replaces it with `If-Match`.

### What the stories found

- A merge's file that lands in a copy from before the first merge looked like a lost manifest. That now needs the log's first commit to be gone too.
- The look at the log 5 s after a node has learned from it first installed what it read. On a busy tree that would have kept an idle node looking for ever.
- A delete that an outage holds up reaches the copy, which still needs the file. It now looks at the witness first. Doing that for hedged copies too made 1,000 small
  trees on a slow store take 276 requests each, against 225 (means of 8 seeds, which range from 157 to 328), so only a failure brings the check. Then they took 201.
