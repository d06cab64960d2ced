# Making the shared log safe: takeover, collection and recovery

The shared log was merged with failing stories, two accidents that ended worse than its design allowed, and tests that had been loosened to fit it.
This page says what was changed for each. Times are the simulation's, with up to 60 ms each way to the store.

## Takeover

Appends resumed 1.55 to 1.86 s after a kill, against a limit of 1.5 s. About 0.7 s of that is the time to notice the death.

| change | rounds saved |
|---|---|
| Fence where the listings end, with no probes, if they show whole slots and nothing after them | 1 |
| Check the view's last slot beside the fence | 1 |
| Seal the manifest with the ETag of the read that proved the end | 1 |
| A second partition joins the fence that is under way, and does not make another | 3, for that partition |
| The new owner keeps the heads of the pieces that it reads | up to 4 in its first append |

With the first three, the worst of 64 takeovers took 1.60 s, and 12 took 1.5 s or more. With all five the worst took 1.48 s, and the median 1.24 s.
I guessed that the protocol's rounds were the cost. A trace showed 0.37 s for the takeover and 0.42 s for the first append after it.

Two successors fence the same log, and the loser reads each key that refuses it. The third key is now offered beside the proof of the end. The worst of 64 went from 1.50 to 1.43 s, and the median from 1.23 to 1.21 s.
The tellings differ between builds, so only about 20 ms of that is sure. Offering it beside the seal would save about 65 ms more, but readers would then trust a fence of two keys.

A dead owner of 100 light trees, with 30 pieces each, would cost a read for each piece. A slot of many small pieces is now read once, and the takeovers make 1,340 reads in all.

## Collection

| problem | options | chosen |
|---|---|---|
| A log's marker could be deleted, or be missing from a copy, while slots still landed | Keep the marker and also list the logs now and then, or only list | Only list. It is one kind of object fewer, and costs one page for each log and folder in a sweep |
| A restart beside 500 trees that were just written cost 5,144 requests in 45 s | End the dead log's epochs at once, never, or slowly | At a sweep's pace: 1,326 requests. Running owners still end their idle epochs all at once, for about 11 requests each, and the story leaves those out. Nothing waits for it, now that a fence vouches for the slots before it |
| 13 requests for each tree's watermark | | The collector reads no watermarks, since a manifest that has gone back only makes it keep more. It is under 8 again |

The audit excused any slot of a writer that some manifest named, and any late write. With no excuses, about one seed in ten failed. The causes were a late write into a log that its running
writer had collected, a failed delete that left the collector waiting for ever, and an abandoned opening of a stream that held its epoch for ten minutes.

Seed 3000200020170 lost acknowledged nodes. A collector's last pass deleted whatever it listed, to catch late writes, and the store had gone back just before. What is left is now judged afresh,
and a pass deletes only one of a place's three keys.

## A lost manifest

In 0.7.0 a partition needed no manifest until its first collection. Now the manifest names the logs.

| option | verdict |
|---|---|
| A second copy of the manifest | One more write for each takeover, and two objects to keep in order |
| The anchor and earlier epochs in each receipt | A merge writes missing receipts from a manifest whose anchor has moved, so the bytes would differ |
| Rebuild it from the receipts, and find each epoch by walking its log backwards | Chosen. It costs nothing until the loss |

My first version was unsafe. An owner could check its manifest, and have its receipt land only after that was lost and rebuilt without it. Seed 2000200011360 came near that.
An owner now reads the manifest after its receipt, until the partition has a watermark. A rebuilt manifest records its last epoch, so that a late receipt is no damage.

Seed 2000000000028 found a second flaw. A view took the rebuilt manifest after a later floor, and its cursor then skipped the merged pieces. A floor that goes back now stops the node.

Two wrong answers turned up on the way:

- An epoch with no commit had no receipt. A manifest that went back to before it hid all later epochs. An owner now writes the missing receipts too.
- A partition that had lost everything but its runs' files read as empty, since those might be uploads that had landed in an old copy. The two cannot be told apart, so both are now `corrupt`.
  That makes two accidents end worse than in 0.7.0, where the record of the log's end told them apart: they now take a recovery.

## Orphans

An **orphan** is a child that has outlived its parent, since its write was on its way when the store went back. `recover` cannot give up merged nodes, so no orphan may be merged.
The first version checked the direct ties of pieces that no running owner had acknowledged. That left three holes:

- A child whose checks had passed before the rollback was acknowledged, and so merged unchecked.
- An orphan's own children in a third partition have ties that hold. They were merged, and `recover` then made them orphans for good. On a busy tree this needed only a restart before the recovery.
- The orphan's partition took appends until its log was full, all of which the recovery gave up. Seed 3000310000055 showed that.

| option | verdict |
|---|---|
| `recover` cuts runs | It would have to rewrite a run, the totals, the kinds, the archive and the levels. Cutting only at runs' ends would give up sound nodes, whose children cut the next partition further back, and so on |
| Merges wait until every node would have noticed a rollback | Seven more seconds of log in each owner's memory, and nothing for descendants after a restart |
| Each merge follows its ties through all unmerged pieces | Exact, but every owner would follow every partition, with about eight reads for each at each merge |
| One search of the tree's unmerged ties, repeated only when a rollback cannot be ruled out | Chosen |

A rollback that loses an acknowledged parent fails its writer's look, or that writer is gone. So a merge asks each ingest node to confirm its log. If the same logs have done so since five seconds before the last search,
that search still holds. This costs a merge with ties one call and a few reads for each ingest node, and one read of the witness for each store. Merges that come together share them.

A new owner that inherits pieces with ties starts the same search, and refuses appends once that has found an orphan. It does not wait for it, so a takeover depends on no other partition, and its first append may still be given up.
A merge in doubt waits. At first it did so only until its log was half full.

## The last slots

Nothing vouched for a log's last slots until it was fenced or its epochs had ended, which takes two idle minutes. Even a writer that noticed their loss exited with no trace.

| option | verdict |
|---|---|
| A record of the end before each acknowledgement, as in 0.7.0 | A second round trip |
| A third object beside the two copies | It proves nothing, since a crash can leave it alone too. One round trip cannot do better: a store that has lost all of the last round looks like a crash just before it |
| The writer fences its own log when it is idle or stops | Each pause would cost a takeover of every partition. And a fence lands in any copy, however old, so every failover would need `recover` |
| An empty slot after a pause | Two more writes for each pause, and it is lost together with its neighbours |
| The witness holds each log's end | Chosen. It is written every 4 s anyway, in another folder, and by a swap that no older copy takes |

A node that leaves or stops writes it once more. A reader reads it beside its listings, so only when the owner does not answer. What remains silent is a kill within 4 s of the slots, followed by the loss of both copies before the fence.

The price is that a rollback by under 4 s now needs `recover` also where the writer was idle. Before, the copy served, and the loss of acknowledged appends went unreported.

## A node that exits twice

`restore_under_busy_ingest_corrupts` restarts the nodes one by one, and its new ingest node sometimes exited again. A node that had not noticed the rollback yet had answered its heartbeat with a roster of the lost history.
The new node then read an older one in the store, and took that for a second rollback. A node that has never had a seat now takes the store's.
A report that this node said `corrupt` after a sound `verify` was not reproduced in 30 trials. My own first witness had such a flaw, in 4 of about 600 rollback seeds: a takeover let the witness beat a fence, and a reader did not.

## Smaller mends

| problem | mend |
|---|---|
| A token covered an epoch with no commit, which a rebuilt manifest lacks (seed 2000320000258) | Cuts end at the last stored piece |
| One lost receipt of an older epoch made every backup fail for good | `recover` writes a stand-in. Its start is unknown, and the earliest possible one can only refuse tokens, never accept a wrong one |
| A late slot reached only the third key, which `recover` did not list, and a later fence then showed the gap (seed 3000770000987) | Commands list all three keys. Nodes still save that listing, so such a tree can answer until its log is fenced |
| A reader completed a half slot whose key a fence had just taken, and called it damaged | A fence there counts as an absence |
| `recover` let the collector delete what it gave up | It copies those pieces aside |
| Twelve of about 15,000 seeds never fell silent | A log that one merge could not take waited anew for each part. The real settings cannot lead there |

## `--auto-recover`

A node notes each tree in which it has found a loss, and runs the same code as the command. Compact nodes visit every tree after a restart, so no request is needed.
It is off by default, since a gap may also be an object that could be put back.

## The last known issues about lost writes

| issue | outcome |
|---|---|
| A merge in doubt went on once its log was half full | It now waits, and appends get a retryable refusal. A partition that cannot be read thus stops the tree's other partitions in the end, if they have ties. That is the price of never needing a backup for it |
| A writer retried its gap for ever | A gap before an acknowledged node makes the client ask for that node, and `unknown_node` ends the writer. My first version went by the gap alone. But an owner does not prove a gap, so a replaced one could have ended a sound writer |
| One of several stores loses a merge's file | `verify --repair` finds the pieces in the logs and repeats the merge, which gives the same bytes. It cannot do so for a merge of runs, whose inputs the manifest no longer describes. A new run in the manifest would cover those, but a command holds no claim that compact nodes respect |
| The receipts of two epochs in a row are lost | One stand-in bridges both. `recover` now also writes the newest receipt again, which only `verify --repair` did |
| A damaged marker in a further store | Each store has two |
| An idle tree reported a lag after its levels' manifest was deleted | The lag was true, and nobody told the keeper. The description now does |
| The copy of a stream's name outlives the name | That is a lost name. The next opening or `verify --repair` writes it again, and it gives way if its stream was lost |

Three have no fix, and are now in the docs' list of what is not promised:

- **A late delete in a replica that lags by more than `--replica-lag`,** which with a lag of 0 is any replica. [The proof](bugs/delete-overtaken-by-a-failover.md) is that a delete acts alike on every copy that has the key.
- **`newest` at an owner that reaches no other node.** Only the store can tell it that the time has stepped. It would have to read before it stamps a slot, and the step would have to be written before any other owner uses it. That is a second round trip in every commit.
- **The last slots of a killed writer,** as argued above.
