# One log for each ingest node

## The problem

In 0.7.0 each partition has its own log, and a commit waits for two to five round trips in a row: a look for the parents, perhaps an
extra slot and a second look, the slot, and the record of the log's end. An acknowledgement takes 0.25 s at the median, `relay` keeps 1.1M of
1.5M nodes/s, and the requests grow with trees, partitions and stores.

These properties were set before the work began:

1. The five promises hold, without clocks.
2. The loss of any one log object loses nothing.
3. An append that is acknowledged after a rollback is kept, or its loss is reported.
4. `corrupt` means that the store has really lost something.
5. A commit waits for one round trip. Its requests do not grow with trees or stores.
6. With one store, an append that arrives after a rollback is never acknowledged on a parent that the store lacks.
7. No accident that 0.7.0 catches gives a wrong answer.

## The design

```
logs/ID                     marks a log that still has slots to collect
log-a/ID/N   log-b/ID/N     the two copies of the slot at place N, or fences
log-c/ID/N                  decides a place whose two keys do not both hold the slot
trees/T/P/manifest          the partition's unmerged epochs: for each, its log, its anchor and its end
trees/T/P/log/N             the receipt of the epoch that begins at piece N; and the slots of formats 1 to 7
```

A **slot** is a directory and one **piece** for each partition with work. A piece has exactly the bytes of a slot of format 7, and
pieces are numbered as those were. So stamps, cuts, runs, ties and tokens are unchanged, and a backup can store a piece as an old slot.
A log's id is its writer's member id and a serial number.

**Commit** (`log/commits.rs` decides, `log/writer.rs` does the I/O). A slot is cut every 70 ms or when it is full, and four may be in flight. It
vouches for the slots that were saved when it was cut. Both keys are written with `If-None-Match`, and each request has its own nonce. Beside
the write, once the slot before is saved, the writer looks for the last few slots. That set of places and nonces is a **mark**. An owner that gives out
parents gives its mark with them, and the child's writer looks for that too, beside its own write. Until a slot that is younger than its epoch and its
tree's banks has been saved, a piece also reads its manifest and its descriptor.

**Read** (`log/reader.rs`, `lsm/follow.rs`). A slot counts if two keys hold it, or if a later slot vouches for it. A reader that finds one copy waits briefly,
and then writes the other. A partition's pieces lie in the slots from its epoch's **anchor** on, which is the place of the last merged piece or of the
epoch's opening. The owner passes on its newest pieces and says where the next may lie, so a reader walks the directories only when the owner is gone.

**Takeover** (`lsm/epochs.rs`). Ask the writer to release the epoch, or fence its log. Seal the manifest with a fresh token, which becomes the new epoch's id. Write an opening
entry into the own log, and beside it walk the old one again. Swap, which ends the old epoch and opens the new. Write the receipt beside the first commit.
Idle epochs, drops and the logs of dead nodes are ended by the same steps, with no opening.

**Collection** (`compact/logs.rs`). A log loses its slots in order, up to the least anchor of its epochs, after `--replica-lag`. The second copies go one pass after the first. The writer's node
does that while it lives, and a compact node afterwards. Fences stay.

## Where it differs from the proposal, and why

| proposed | built | why |
|---|---|---|
| A slot with data in one key and a fence in the other is copied into files of each partition, and each manifest decides | A third key decides, and holds the second copy or the third fence | It is done once for the slot, by anyone, and no partition gains a new kind of file. The model shows that two partitions could otherwise disagree about one slot after a single lost object |
| A closing piece | The writer is asked to release the epoch, and the manifest's swap records the end | A lost reply is covered by asking again or by the fence, so the piece would add nothing |
| Every 64th slot indexes the open epochs, and empty merges move idle floors | Anchors, the owner's word, and idle epochs that end after two minutes | The walk is then at most two minutes of directories, only after a crash, and shared by all of a node's partitions. The index would be a second way to find the same pieces |
| A new table of epochs | The receipt is the old fence, under the old key | Tokens, backups and histories need no change, and neither does old data |
| The look reads both copies, and the witness | It takes either copy, and reads the witness only after a silence or when a copy is missing | Half the reads, and a lost copy stops no node. On a busy log the slots are younger than any count of the witness |
| The look covers every parent that was saved before its slots were sent | Every parent from another log brings that log's mark | The proposed rule is unsound. Let the child's log be idle, and the store lose only the parent. The child's log then writes three slots into the copy, and their looks pass. The parent is older than those, and is lost all the same |
| Watermarks before slots are deleted | One for each partition, which only says that it has a manifest | A manifest that has gone back names an anchor that is gone, which gives `corrupt`. One that is lost with the first receipt would read as an empty partition |

## The models

`shared-log/core_model.rs` is the proposal's model of the core, with its results. `shared-log/model.rs` adds three small ones:

| model | states | each of these, if removed, gives a violation |
|---|---|---|
| one place with three keys, two judges and a lost object | 3,955 | the third key; the third fence; data beats a fence |
| a writer with four slots, a rollback, and another node that checks its mark | 9,406,644 | a nonce for each request; the mark; the mark's reach |
| a hand-over by fence or release, while the store or only the manifest goes back | 582 | waiting for the release; the seal; the second walk; the receipt; the look at a new epoch |

They leave out collection by anchors, a rollback together with a lost object, and liveness.
