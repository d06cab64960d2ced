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

**Commit** (`log/commits.rs` decides, `log/writer.rs` does the I/O). A slot is cut every 70 ms or when it is full, and eight may be in flight. It
vouches for the slots that were saved when it was cut. Both keys are written with `If-None-Match`, and each request has its own nonce. Beside
the write, once the slot before is saved, the writer looks for the last few slots. That set of places and nonces is a **mark**. An owner that gives out
parents gives its mark with them, and the child's writer looks for that too, beside its own write. Until a slot that is younger than its epoch and its
tree's banks has been saved, a piece also reads its manifest and its descriptor. So does one that follows 2 s of silence or was slow,
since its log may have been fenced and the fences lost.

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
They also have four slots in flight, where the code has eight.

## Measurements

One 32-core machine, the stand-in store with S3's latencies, two ingest nodes, 20 s after 3M nodes of history. Each figure is from **one run**, of a version with four slots in flight
that raced 40% of its writes against a copy. The second table has the present version.

| workload | 0.7.0 | shared log | target |
|---|---|---|---|
| `search`, no queries: acknowledgement p50 / p99 | 264 / 509 ms | 181 / 352 ms | 120 / 250 ms: **missed** |
| the same: requests | $7.68 an hour | $3.02 an hour | |
| the same: reads, writes, bytes written | 61k, 7,961, 6.6 GB | 18k, 3,386, 9.1 GB | |
| `search` with 200 queriers: nodes/s, p50 / p99 | 1.47M, 325 / 788 ms | 1.49M, 201 / 381 ms | |
| the same: query p99 | 364 ms | 316 ms | |
| `relay`: nodes/s | 0.56M | 0.80M | 1.5M: missed, but see below |
| the same: query p99 | 696 ms | 1,122 ms | |
| `hops`: nodes/s | 0.98M | 1.41M | |
| `shuffle`: nodes/s | 1.12M | 1.47M | |

In the simulation, with the same latencies and tiny batches, an acknowledgement takes 115 / 201 ms, a lone writer's 85 ms, and a step round a ring of partitions 110 ms.
A story checks that a commit's requests do not grow with 50 trees or 8 stores. Many trees were not timed.

With eight slots in flight and 10% raced, on another such machine, at 1.5M nodes/s with keys and no queries. These are single runs too. Their trees are shallower
(`--nodes 2M --depth 20k --writer-changes 20 --phases ingest --seconds 20`), and 0.7.0 was not run beside them.

| a slot is full at | `search`: p50 / p99 | an hour | `relay`: nodes/s | p50 / p99 | an hour |
|---|---|---|---|---|---|
| **4 MiB**, as built | 178 / 326 ms | $2.82 | 1.51M | 192 / 411 ms | $3.50 |
| 2 MiB | 166 / 298 ms | $3.93 | 1.50M | 187 / 357 ms | $5.88 |
| 1 MiB | 175 / 301 ms | $6.65 | 1.50M | 240 / 484 ms | $8.59 |

So `relay` keeps its rate here. The likely cause is the wider window, since four slots carried about what it had reached, but the two tables' runs differ in more than that.

The miss in `search` stays, and smaller slots do not cure it. What is left is probably the order: a slot waits for the slower copy of every slot before it, and its look begins only
when the one before is saved. The closer the slots, the more often that look adds a round. That is a guess, to be tested first by timing those stages.

The rival, a log for each partition with one slot in flight, needs no other format. It was not built, so nothing here shows that the shared log is the faster of the two.

## Wrong guesses

| guess | what happened |
|---|---|
| Racing the slowest 40% of writes is cheap | A trickle cost $1,495 a month. It is 10% again |
| The transfer of large slots explains the missed latency | Slots of a quarter of the size gain nothing |
| Eight slots in flight do no harm | On a narrow link they ran out of time together. Behind a slot that has taken a second, four are sent |
| A reader can walk to a busy log's end | It chased the writer. It now reads both keys at once, and skips ahead by a listing |
| A batch that is saved already can be acknowledged again at once | It may have landed beside a failed look for its parent. Its parents are now checked too |
| A gap that has been filled is no hole | The view that had stopped there was accepted, and was short. It is read again |
| A merge may use the newest view | Its manifest then named the wrong epoch. It uses the view under the manifest that has its claim (seed 1000000000160) |
| A slot that a look misses is lost | The node's own collector may have passed it, and the node stopped for nothing (seed 1000000000506) |
| The look makes a check for lost fences needless | With all three keys of a fence lost, a stalled owner acknowledged nodes that nobody found |
