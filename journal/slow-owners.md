# Slow owners, and moves that start jobs

Most figures are from the simulation, with one seed, before logs had checkpoints. [The fleet's table](fleet-table.md) has real processes. All is in the product but [standstills.patch](slow-owners/standstills.patch), by which a suspended owner is asked to release.

## Four stories that kept it out

Three passed without that patch, and with [the mover's fixes](stored-placement.md#two-faults-that-other-timings-showed). They were not traced further.

In `a_pause_of_an_owner_and_its_return_start_no_job`, compact nodes made 32 merges. The guess was a woken owner's collector that lacks the new roster. The trace showed its outbox instead.
News of a partition was put off only if that had moved *at the moment when the news fell due*. By then the partition was back, with its first append still to come, so the writers seemed to have stopped.
News is now put off as soon as its partition has moved. That left no merge, and 21,048 requests in 30 s where there were 22,926.

Seed 179 then failed, for an older fault. `verify` read a slot that had one copy so far, learned afterwards that it was saved, and named the other as missing. It now reads the slot again.

### The patch for standstills stays out

Without it, a standstill of 0.75 s fences the log. `an_owner_that_stands_still_for_just_too_long_costs_little` measures that: a longest wait of 1.2 s, 82 takeovers, and under 10% more requests in 30 s.
The patch spares the fence, and moves the partitions all the same. But a paused third then waited 2.0 s and not 1.5, and its return had up to 9 takeovers too many. On real processes that pause is over its target already.

### The stories' calm

They took 1,090 requests a second for calm, and now measure it: 848. Beyond that, each takeover costs these requests.

| a third killed | with long logs | paused | its return | a rolling restart | a cold start | with long logs |
|---|---|---|---|---|---|---|
| 17 | 34 | 18 | 52 to 56 | 37 | 59 | 70 |

The first three are low, since six logs cost less than nine.

The new story of a log that is slow to confirm, and that of the balancer, were not seen to fail without their changes.

## Moves started jobs again

With the [stored placement](stored-placement.md), compact nodes merged about 140 partitions in a run on real processes, where they had merged 20.
The stories in `failures/fleets.rs` did not count merges. Once they did, they showed the same.

The suspect was the collector's wait after a change of owners, which each step began anew. It was wrong in two ways, and there was a third cause.

| cause | what happened | now |
|---|---|---|
| The wait applied only to logs of over 64 epochs | A pass between a step and the partition's next append ended its epoch, and asked for a merge. With a step each second, every pass met some | An epoch that has moved stays open for as long as its writers' pace says that they may still come. The outbox already knew that |
| The wait began anew with each step | In a return of over two minutes no news would have been withdrawn. This was read from the code, and not run | The wait is deleted |
| An announced failure changes who serves, and not the epoch | A compact node that had seen such a roster took the next epoch for a command's request, and swept every partition | A roster remembers who served when its epoch began |

The first and the third were changed together, and not measured apart. These are merges by compact nodes, with one seed.

| story | before | after |
|---|---|---|
| a third killed, and its return | 12 and 43 | 0 and 0 |
| a third paused, and its return | 12 and 40 | 0 and 0 |
| a rolling restart | 4 | 0 |
| an owner that is slow for 4 s | 34 | 0 |
| two slow owners | 37 | 0 |
| three pauses 0.45 s apart, twice | 0 and 30 | 0 and 0 |
| a cold start, which sweeps everything | 29 | 26 |

The pause and its return made 11,700 more requests than the stories' calm, and then 6,400. **That calm is too high**, by about a fifth, since jobs of the start still run in it. So differences between builds hold, and the figures for each takeover are too low.

The first attempt kept a moved epoch open until its news went out, two minutes later. The seeds refused that: an idle tree's manifest was read all that time.

The wait had also spared the collector's passes, and `a_new_owner_starts_no_job` went 1% over its bound without it. A pass reads the manifest of every epoch, which is the polling that grows with the trees.
Now a growing log has a pass every 0.25 s for each epoch, and at least one a minute.

## Why all go at the slowest owner's pace

On [separate machines](where-the-time-goes.md#appends) one slow owner set the pace of all. These causes come from the code and from that run's figures. No run with processes that were short of CPU was made.

| cause | verdict |
|---|---|
| Writers fork from nodes that are half a second old, in any partition | Nothing can spare a child the wait for its parent. The work has to leave the slow owner |
| A slot's pieces shared one check of all its parents' logs | A slow owner has many slots in flight, so its mark can be too long to read, and then all pieces waited for its answer. Now each piece waits only for its own logs |
| The detector saw only heartbeats, and the balancer only CPU | See below |
| The ring | A late hop is already passed over |
| A process that starves its own commits | Compute threads already yield to those of the commits. Unchanged |

### Telling a slow owner from slow keys

| measure | verdict |
|---|---|
| The median commit | An earlier patch. A commit waits for two keys and all earlier slots, so with one slow key in three an unlucky owner looks slow |
| The fastest commit | A host that takes half of the time leaves some fast. Not built |
| The time that threads wait for a core | It misses a slow link or store, and needs the kernel's figures. Not built |
| **The first copy's time, in three slots of four** | Chosen. It includes the wait for the encoding. It needs two slow keys and no earlier slot, so by chance nine of twelve are slow less than once in a million |

Slots that end within one heartbeat count once, so a stall that all share makes nobody lag, and no timer is needed for that.
In the story, an owner's slots are held for up to a second. It kept its 43 partitions before. Now it releases all, with 43 takeovers and no fence.

A lagging owner gives up all its work and rests for 20 s, although half might do. One that stays slow gets it back and loses it again, within the budget of moves.

### The balancer

In that run every takeover was the balancer's, on machines with room, and each lifted all writers' median for 5 s. It moved from 40% busy on, and stolen time counts as busy.
Now an owner whose first copies take at most 1.5 times the median, or 50 ms more, keeps its work until 75%. Only a story tests that by itself.

## Fences that nobody needed

| case | cause | now |
|---|---|---|
| A standstill of 0.75 s | Heirs asked no owner that had lost its work | In the patch only: with over six owners each heir gives it 0.5 s to answer, and goes on asking while it does |
| A late owner that has released everything, and is then suspended | A compact node fenced and read its log | It asks the owner, which collects its own log for as long as its passes succeed |

The first attempt gave the owner 0.5 s from the announcement. But takeovers wait for an append, so the first that came later fenced the log all the same.

**The patch has a price.** A third that is paused stops appends for 2.0 s and not 1.5. A killed process refuses the call, so that stays at 1.5.
A longer silence before a suspension would cost the same and move nothing, but it would delay the failover from a killed process too.

## What a calm fleet pays for

This is `examples/bill.rs` with `--trees 100 --nodes 3 --writers 1200 --batch-interval 1000 --batch-nodes 10 --warmup 130 --seconds 120`, after these changes. It has a tenth of the fleet's owners and trees, and a quarter of the batches for each owner.

| purpose | requests a second | a month |
|---|---|---|
| the slots' copies | 57 | $740 |
| the records of acknowledgements | 32 | $411 |
| looks at own and parents' logs | 210 | $217 |
| merges: runs and manifests | 11 | $114 |
| collection: watermarks and listings | 23 | $110 |
| reads of manifests and descriptors | 114 | $118 |
| the rest | 9 | $36 |

So the logs take 78%, and polling for trees 7%. At the full pace of 21 slots a second, the writes of 30 logs alone come to about $25,000. **The target is not shown to be met.**
The run is too short for the levels, and its nodes are too few for large merges. With 30 owners the looks at parents' logs grow most: an owner that is asked to confirm its log reads its last slots every 20 ms.
Letting its own commits' looks answer those questions might save $6,000, by my estimate. It was not built.

The longer pause between a collector's passes took the calm of `fleets.rs` from 8,736 to 7,818 requests in 8 s, and `a_new_owner_starts_no_job` from 91,036 to 88,617.
