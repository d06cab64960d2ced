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

The design says that merges wait for their ties, and they did not. Nodes that restart after a failover merged an orphan within seconds, and `recover` cannot give up merged nodes.
Checking every tie in every merge would cost a proof of each other partition. So a merge checks only the pieces that no running owner has acknowledged.
It goes on if the other partition cannot be read in time. A child that was acknowledged while the store went back can still be merged in the few seconds before its owner stops.

Appends to the orphan's partition go on until the recovery, which then gives them up too and says so. Refusing them would take the same check in every takeover.

## `--auto-recover`

A node notes each tree in which it has found a loss, and runs the same code as the command. Compact nodes visit every tree after a restart, so no request is needed.
It is off by default, since a gap may also be an object that could be put back.
