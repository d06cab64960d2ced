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
log-a/ID/N   log-b/ID/N     the two copies of the slot at place N, or fences
log-c/ID/N                  a copy in place of one that was slow or fenced, or the third fence
trees/T/P/manifest          the partition's unmerged epochs: for each, its log, its anchor and its end
trees/T/P/log/N             the receipt of the epoch that begins at piece N; and the slots of formats 1 to 7
```

A **slot** is a directory and one **piece** for each partition with work. A piece has exactly the bytes of a slot of format 7, and
pieces are numbered as those were. So stamps, cuts, runs, ties and tokens are unchanged, and a backup can store a piece as an old slot.
A log's id is its writer's member id and a serial number.

**Commit** (`log/commits.rs` and `log/pace.rs` decide, `log/writer/` does the I/O). A slot is cut every 140 ms, every 47 ms once it has 48 batches or 1 MiB, or when it is full. It
vouches for the slots that were saved when it was cut. Two keys are written with `If-None-Match`, and each request has its own nonce. If the second takes 60 ms longer than the first, the third
key is offered the slot, and any two save it. Beside the write, the writer looks for one copy of each of the last few slots. That set of places and nonces is a **mark**. An owner that gives out
parents gives its mark with them, and the child's commit looks for that too, or asks that owner to. Until a slot that is younger than its epoch and its
tree's banks has been saved, a piece also reads its manifest and its descriptor. One that follows 2 s of silence or a slow write reads its manifest,
since its log may have been fenced and the fences lost.

Takeover, collection and recovery have changed since this was written: see [their own page](log-recovery.md).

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

`shared-log/core_model.rs` is the proposal's model of the core, with its results. Three small ones were added, which now lie in `crates/model`:

| model | states | each of these, if removed, gives a violation |
|---|---|---|
| one place whose writer takes any two of three keys, with two judges, a query and a lost object | 20,600 | the third key; the third fence; data beats a fence; a copy before the third is offered; probing the third key |
| a writer with four slots and no limit on those in flight, a rollback, and another node that checks its mark | 11,801,397 | the look; a nonce for each request; the mark; reading the last saved slot; reading what had not landed before it; that slot having both copies |
| a hand-over by fence or release, while the store or only the manifest goes back | 582 | waiting for the release; the seal; the second walk; the receipt; the look at a new epoch |

They leave out collection by anchors, a rollback together with a lost object, and liveness.
The number of slots in flight is no longer part of the format, and the second model assumes none. Readers had inferred from a listed slot that all eight or more before it were saved. They
now read that from its directory. `core_model.rs` still has the proposal's look, two keys and two slots in flight.

## The first measurements

One 32-core machine, the stand-in store with S3's latencies, two ingest nodes, 20 s after 3M nodes of history. Each figure is from **one run**, of a version with four slots in flight
that raced 40% of its writes against a copy. The second table has the version that was merged.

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

Smaller slots did not cure the miss in `search`. The next section says why.

## The roofline

`shared-log/roofline.py` draws the stand-in's delays, and gives the CPU no time. A batch waits half an interval, then for its slot's bytes at 90 MB/s, then for the slower
of two writes (58 ms at the median), and then for all earlier slots. Two ingest nodes at 1.5M nodes/s each write about 50 MB/s with keys, and about half of that without.

| p50 / p99 in ms, at 50 MB/s | a slot every 70 ms | 50 ms | 35 ms |
|---|---|---|---|
| the look begins when the slot before is saved | 149 / 297 | 138 / 267 | 137 / 254 |
| it reads each slot once that has one copy | 141 / 293 | 122 / 254 | 111 / 229 |
| no look at all | 140 / 293 | 121 / 254 | 109 / 229 |
| the second, with the third key | 139 / 277 | 121 / 252 | 111 / 232 |
| one copy | 125 / 236 | 109 / 217 | 102 / 207 |
| writes a second for each node, with the third key | 31 | 44 | 63 |

So the old look took back what smaller slots gained. And with keys on two nodes, the targets exclude each other. A median of 120 ms needs about 40 ms between slots once the CPU is counted.
Those slots' writes alone cost $1,400 a month, and with their reads and compaction the $2,000 are passed. I chose 47 ms, which gives up the bill sooner than the latency.

## Against 0.7.0

`shared-log/compare.py` on 32 cores: two ingest nodes, 1.5M nodes/s offered for 18 s, 8M nodes of history and a depth of 400,000. The releases took turns, three times each.
**This measurement is poor.** My script hung in over half of the runs, because it started the load while the roster still named the nodes that had loaded the history. That is mended,
but there was no time to run it again. It was later reproduced: for 3 s after a restart `/v1/status` lists the dead nodes, and the benchmark then
retried those addresses for 5 minutes while the cluster served. It now waits until all that are listed answer. It also ran two clusters at once, on 16 cores each. Every run that ended is here.

| workload | 0.7.0: million nodes/s, p50 / p99, dollars an hour | shared log |
|---|---|---|
| `search`, no keys | 1.50, 250 / 497, 6.45 | 1.50, **126 / 237**, 3.28 |
| in that run: from an append to its whole path at a query node | 180 / 448 ms | 136 / **246** ms |
| in that run: 100 hand-overs among 8 streams | 33.0 s | **13.0 s** |
| `search`, keys, 8 stores | 1.50, 481 / 835, 8.53; 1.50, 477 / 796, 8.67; 1.49, 468 / 775, 9.02 | 1.51, **147 / 274**, 5.23; and two starved runs |
| `search`, keys, 1 store | none ended | two starved runs |
| `hops`, keys | 1.07, 4,129 / 7,403, 5.98 | **1.50**, 142 / 272, 4.07 |
| `shuffle`, keys | 1.45, 332 / 1,166, 7.04 | none ended |
| `relay`, keys | none ended | none ended |

The **starved** runs kept only 1.01M to 1.32M nodes/s, with medians of 1 to 5 s. They were the only times that both clusters worked at once, and the virtual machine waited about 120 s for its
host's cores in each of those rounds. Encoding a slot took 58 to 76 ms in place of 6. No run of 0.7.0 met the same, so they do not show which release suffers more.

The metric `log_slot_microseconds` times a slot's stages. These are means in ms:

| | gather | encode | write | wait for earlier slots | look |
|---|---|---|---|---|---|
| no keys | 46 | 4 | 81 | 6 | 2 |
| keys, 8 stores | 46 | 6 | 99 | 6 | 2 |

A batch waits for half of the gathering. Nothing serial is left but the write. The medians are about 20 to 25 ms above the roofline, for encoding, parents and the stand-in's own work.

## The final version, alone on a quiet machine

One run each on 32 cores, with the store in memory and no run of 0.7.0 beside it. The depth is 400,000. CPU is both owners' seconds over the 30M nodes offered.

    rootline bench --shape SHAPE --nodes 2M --writer-changes 50 --phases ingest --settle 1 --warmup 5 --seconds 15

| with keys | million nodes/s | p50 / p99 | dollars an hour | ingest's µs a node |
|---|---|---|---|---|
| `search` | 1.50 | 141 / 267 | 3.71 | 3.6 |
| `relay` | 1.50 | 146 / 270 | 3.94 | 6.0 |
| `shuffle` | 1.50 | 156 / 303 | 5.17 | 6.4 |
| `rerun` | 1.50 | 140 / 268 | 4.46 | 4.0 |
| 16 writers in a new, shallow tree | 1.50 | 152 / 279 | 3.33 | 1.2 |

## Every shape

Single runs of 6 s on 32 cores, with two owners and no queries. The two runs of a shape shared the machine, and its host was busy. Each cell has million nodes/s, then p50 / p99.

    rootline bench --shape SHAPE --keys=KEYS --nodes 1M --depth 50k --writer-changes 20 --settle 0 --phases ingest --warmup 3 --seconds 6

| shape | with keys | without |
|---|---|---|
| `search` | 1.53, 153 / 323 | 1.50, 131 / 233 |
| `comb` | 1.51, 153 / 302 | 1.52, 132 / 253 |
| `islands` | 1.50, 146 / 284 | 1.50, 129 / 245 |
| `scatter` | **1.48**, 200 / 814 | **1.47**, 176 / 563 |
| `relay` | **1.48**, 155 / 312 | 1.51, 130 / 260 |
| `old-forks` | 1.50, 152 / 279 | 1.49, 131 / 283 |
| `backtracking` | 1.50, 138 / 246 | 1.49, 119 / 225 |
| `wide` | 1.51, 151 / 313 | 1.51, 128 / 270 |
| `rerun` | 1.50, 140 / 309 | 1.51, 126 / 236 |
| `shuffle` | 1.51, 172 / 343 | 1.50, 160 / 395 |
| `hubs` | 1.51, 149 / 412 | 1.50, 134 / 257 |
| `sleepers` | 1.50, 165 / 316 | 1.49, 139 / 259 |
| `chains` | 1.51, 138 / 305 | 1.49, 122 / 236 |
| `hops` | 1.51, 153 / 298 | 1.49, 139 / 267 |
| `trickle`, which offers 16,000 nodes/s | 108 / 225 | 112 / 211 |

In so short a run, two slots more or fewer change the rate by 0.02. So the three low figures may be noise, and longer runs must tell.
With keys no shape at the full rate meets 120 / 250 ms. The roofline above is 121 / 252 before any CPU, since the slower of two writes of 2.5 MB takes about 90 ms.

## The misses, and what explains them

| with keys | target | measured | explained? |
|---|---|---|---|
| acknowledgement p50 / p99 | 120 / 250 ms | 142 / 263 | In part. [The roofline](#the-roofline) is 121 / 252 with no CPU. Encoding takes 6 ms more and the look 2. The other 13 ms at the median were not split between parents, HTTP and the stand-in |
| the same under queries | | 156 / 273 | No roofline explains the further 14 ms. The queries share the machine and the store |
| the same on eight stores | as on one | 147 / 274, in one run | Nearly met. It was not repeated, nor run in turn with one store |
| the bill | $2,000 a month | $2,480 to 2,680 | By a trade-off. Slots every 47 ms cost $1,550. Every 70 ms they would cost $510 less, and the roofline's median would be 139 ms |
| ingest's CPU | 2 µs a node | 2.65, and 0.72 for the merge | No roofline does: a model owner needs 0.54. [The profile](ingest-cpu.md#compact-batches-and-fewer-wake-ups-2-µs-is-still-missed) is flat, and a request's fixed 95 µs make 1 µs a node in batches of 94 |

## Each change by itself, and the rivals

[A patch](rivals/commit-variants.patch) switches one thing at a time. These are single runs of the simulation, which has S3's latencies and gives the CPU no time: two owners, 1,000 writers,
no keys. Dollars are for a month of the slots' writes and reads alone.

| p50 / p99 in ms | 1.5M nodes/s in 8 partitions | 40,000 nodes/s | 1,000 trees, 4 batches a second each | 40,000 nodes/s, one key in 50 takes 2 s |
|---|---|---|---|---|
| **as built** | 116 / 210, $1,630 | 111 / 197 | 108 / 189, $1,420 | 131 / 4,394 |
| the look waits until a slot is saved | 120 / 210, $1,580 | 117 / 211 | | |
| no third key | 111 / 214, $1,590 | 109 / 208 | | 1,754 / 4,120 |
| one copy | 111 / 212, $1,000 | 105 / 200 | 103 / 214, $760 | 2,518 / 4,939 |
| a log for each partition, one slot at a time | 136 / 259, $2,950 | 132 / 246 | 70 / 182, $128,000 | 145 / 2,938 |

- The earlier look gains 4 to 6 ms here. That is less than the roofline's 16, but this variant keeps the new rule that one read serves several looks.
- The third key gains nothing on a healthy store. It is for slow keys. Two slow keys at one place still stall the log, which is the p99.
- The second copy costs 5 ms and $630 a month. It stays, since without it one lost object loses acknowledged nodes.
- The rival is slower and dearer for one tree, and ruinous for many. The patch flatters it, since it does not check parents in the node's other logs. It has the third key and the same pace.

A trickle of 400 batches a second cost $1,105 a month with a slot every 70 ms. With 140 ms for light logs it costs $546, and takes 149 / 264 ms. It cost $645 in 0.7.0.

If every request takes a second longer, a log that fills 15 slots a second keeps its rate, and acknowledges after 3.6 s. I had expected 2.3 s, for a write and then a read. A look may also wait
for an earlier read of the same slot. Before reads were limited to one for each slot, and before the writer looked for those who ask, reads queued and it took 12 s.
That guess about the look was wrong. A piece read its manifest again after any commit of over 2 s, which added a third request in a row. Only a slow write can hide a takeover, so now
only that counts, and the p90 is under 2.5 s.

## Large clusters

Each owner called every other for each tree. Worse, each of its slots read about six slots of every other log. At 32 owners that is some 3,000 reads a second for each, by calculation.
Questions now go in bundles, along a ring with one hop for each octal digit of the distance. Past 24 reads, a slot asks the other logs' writers to look, and all who ask share those reads.

In the simulation, with 800 batches a second at each owner, all of which fork from any other:

| owners | calls a second for each | reads of slots a second for each | p50 / p99 |
|---|---|---|---|
| 4 | 371 | 199 | 120 / 214 |
| 8 | 398 | 421 | 128 / 241 |
| 16 | 450 | 174 | 200 / 279 |
| 32 | 582 | 173 | 217 / 319 |

The price is about 80 ms at the median from 16 owners on, for second hops and for the writers' looks. The old way was not run at those sizes, and the new one not on real processes.

Each of these steps then shortened it. There are 16 simulated owners with 2,000 batches a second each, and two owners take 100 / 180 ms.

| each with those above | p50 / p99 | reads of slots a second for each |
|---|---|---|
| the ring, with a call every 22 ms on each line | 209 / 276 | 163 |
| no ring up to 20 owners, and a call every 30 ms | 175 / 245 | 161 |
| every 24 ms | 164 / 229 | 163 |
| all of a node's lines call at the same moments | 160 / 218 | 166 |
| **a look for another node waits 15 to 25 ms for the one before, and not 250** | **143 to 146** / 206 to 218 | 197 to 217 |
| a call every 12 ms, which was not kept for its CPU | 135 / 201 | 234 |

So an owner makes at most about 1,200 calls a second, at 20 owners. With 32 the ring remains, and they take 194 / 251 ms.

## Hedges against the third key

Both race a slow write. This draws the stand-in's delays for slots of 2.5 MB, every 47 ms:

| writes that are hedged | the third key waits, after the first copy | copies sent | p50 / p99 |
|---|---|---|---|
| 10% | as long as that took | 2.37 | 119 / 227 |
| 2% | the same | 2.21 | 120 / 249 |
| 2% | half as long | 2.40 | 118 / 236 |
| **10%** | **twice as long** | **2.25** | 119 / 234 |
| 10% | for ever | 2.20 | 119 / 237 |

I had guessed that the third key made the hedges needless. For the same bytes it is the hedge that gains more. Neither matters to the bill: on real processes, hedging 2% and not 10% took keyed `search`
from $3.68 to 3.78 an hour to $3.51 to 3.68. By calculation, slots every 47 ms on two owners cost $1.70 an hour to write and $0.45 to read, which leaves $0.63 of the target's $2.78 for all compaction.

## Slow keys

With one key in 50 taking 2 s, one slot in 800 has two slow keys, and its log waits. All slots that are cut meanwhile stay within the reach of the looks, so the wait can recur. In 20 simulated runs of 20 s the p99 was
under 0.32 s in nine, 1.4 to 1.8 s in five, and 3.7 to 6.5 s in six. Those runs had [a third copy for the looks](rivals/third-copy-for-looks.patch) where both first keys were slow. It gained nothing that showed, and was not kept.
Only a fourth key would make such stalls much rarer.

It was weighed again, and not built. A slot is saved by two copies, so with two slow keys of three the wait is what property 2 costs. A spare beside the third key would cure only two stalls in three, since a slot's first
copy must lie in one of the first two keys. A further key of that kind changes the format, the fence, every reader and the model. A store that is slow for single requests, and not for keys, is covered by hedges.

## Few heavy writers

Sixteen writers in one partition reached 0.57M nodes/s. The commits kept up for nine seconds. Then the partition's merges, which run one at a time, were 512 MiB behind, and appends were refused.

| option | verdict |
|---|---|
| Grow by load | Too late: an id names its partition, so a stream cannot move |
| Merge one partition in parallel | It would still use one machine |
| Eight partitions for every tree, as in 0.7.0 | At about $4 a month for each, 1,000 light trees miss their bill |
| A partition for each of the first streams, while the node's open trees have fewer than 32 | Chosen. In a fuller cluster the problem remains |

On a machine that was overloaded by other work, the rate rose from 0.68M with 655 retries to 1.22M with none. `relay` kept only 0.63M there, with 66 ms to encode a slot.

## Narrow links

They were tried only in the simulation. On links of 20 kB/s, with nodes of 1 MiB, seed 1000000811691 took 106 s for one batch, against a limit of 90 s. The log went on, and nothing was lost.
Each attempt went through another node, and after 10 to 20 s was refused for memory or for the link. That is not mended.

## Where it ends worse than 0.7.0

[The table of accidents](log-accidents.md) has each case, and [the verdicts on changed tests](changed-tests.md#the-shared-log) the tests that were loosened.
Commits upload twice the bytes. The upgrade stops all nodes, and under load the longest append then took 9.4 s.
Property 5 holds for writes, but after 2 s of silence each piece also reads its manifest.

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
| A look may read either copy of a saved slot | If two of its keys were slow, one copy lay in a slow key. Each later look read it, and a stall of 2 s lasted 6. Looks now avoid a copy that came late |
| A slot should store its mark's nonces | A repair writes a lost copy with a new nonce. After a later loss of the other, readers stopped for nothing. It stores only where the mark begins |
| A window that follows the last seconds' acknowledgements suits any link | A link that narrowed got 30 slots at once. The window begins anew after a second with no acknowledgement |
| The failure of `a_node_that_is_slow_from_its_load…` came from the log | It failed in 3 of 40 tellings. A coordinator that was replaced for being slow needed over 0.7 s to reach its successor, which took it for dead |
