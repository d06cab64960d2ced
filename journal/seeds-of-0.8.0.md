# New seeds on 0.8.0

The aim was 100,000 new seeds on the final code, all passing. The shared log, the new detector and pruning had had no sweep together.
The last one had 10 failures in 10,000, and a seed that never ended and was never named.

## The last run

**The aim was missed.** `sweep --mixed --first 900000000 --seeds 100000 --cpu-seconds 60` ran on the engine and simulator of 12cd90bb, and was stopped for lack of time.
At its last count 54,000 seeds had run: 53,995 passed and 5 failed. Other checks at times left it only 3 of its 20 cores. All 100,000 need about 11 core-hours.

| seed | failure |
|---|---|
| 2000900011122 | failed at 2.864s: a dropped tree acknowledged 2545102056714070780..2545102056714070781 |
| 2000900017072 | failed at 91.113s: service did not resume: Unavailable the stored object log-a/743241271af968d2-0/000000000000 |
| 3750900025799 | failed at 351.500s: the pruning of ended does not end |
| 3250900046198 | failed at 347.717s: the pruning of ended does not end |
| 3750900052199 | failed at 348.997s: the pruning of ended does not end |

In the first, a partition's manifest was lost and its owner was cut off from the other nodes. The drop wrote a closed manifest and fenced no log, so the owner went on acknowledging.
The others were not traced. Five earlier seeds that run out of patience also still fail on this code.

## Making the sweep affordable

Each seed now has a process of its own with a CPU limit, because a thread cannot be killed. That costs about 10 ms of system time a seed.
The documented command used `--release`, which drops debug assertions and overflow checks. The profile `sweep` keeps them.

CPU seconds a seed in that profile, on a busy machine, and each family's share of `--mixed`:

| | alone | with bugs | with pruning | with both |
|---|---|---|---|---|
| plain | 0.38, 14% | 0.41, 6% | 0.72, 3% | 0.71, 1.5% |
| large events | 0.45, 6% | 0.72, 2% | 0.79, 1% | 0.88, 0.5% |
| lost objects | 0.30, 30% | 0.38, 10% | 0.70, 3.5% | 0.58, 1.5% |
| rollbacks | 0.69, 16% | 0.80, 4% | 3.2, 0.5% | 2.8, 0.5% |

The mix was fixed before the last run, by cost. The two dearest families also fail most often, so an even mix would show several times as many failures.

The profile is flat: 7% in the allocator, all of it one cache miss on the free list, and 4% in reading the clock. The search for causes took 13% of a sample with many prunings.
No check stood out, so none was made cheaper. Profile-guided optimisation, trained on 96 seeds, cut 50 rollback seeds from 39.6 to 30.0 s, in one run each at nearby commits. The last run used it:

    RUSTFLAGS=-Cprofile-generate=DIR cargo run --profile sweep -p rootline-sim --example sweep -- --mixed --seeds 200
    llvm-profdata merge -o FILE DIR
    RUSTFLAGS=-Cprofile-use=FILE cargo build --profile sweep -p rootline-sim --example sweep

## What 55,000 earlier seeds found

They ran on four builds. Each seed shows its bug only on the build that found it.

| seed | cause | outcome |
|---|---|---|
| 2000402010597 | A compact node met a dropped incarnation while the name's descriptor was lost, and wrote a new one. The live tree became unknown | fixed |
| 3500400002014 | A log's collector listed its garbage after it had read the manifests. A rollback came between, and a second collector's deletes took the other copies | fixed: it lists first |
| 250402016306 | A reply that was still streaming when a pruning's old files went ended with `unknown_tree` | fixed |
| 1000402003969 | A retried upload was dropped for a failed one, and the request loop spun. This is probably the seed that never ended before | fixed |
| 3250400004458 and eight more | A rollback took files of a pruning's copy. Its merges failed for ever, and the check that would have said so waited for them | fixed |
| 2250400005375, 2250400007483 | Two rosters counted as the same although the last compact node served in only one | fixed |
| 1250400010848 | Finding that the levels' manifest is damaged took longer than a merge waits for it, so merges and a pruning waited for good | fixed, by reading the trace |
| 3250400012244 and four more | A tree of thousands of tiny files is written to a store without latency, and then verified or pruned at up to 150 ms a trip. It makes steady progress, and runs out of the simulation's patience | open. Checking several runs side by side was not enough |
| 1500400002318 | A surge of large events on a link of 20 kB/s. 1000401007580 looks alike, and was not traced | open |
| 2250403006940 | An idle tree lags after its levels' manifest is lost | known before |

Four faults were the simulation's own:

- Bugs and pruning had never been combined without a rollback. The model did not know that removed crashes still count.
- After a rollback, the operator repaired only the main tree's levels (3250400003710).
- A hedged upload's losing twin on a slow key did not count as a late write (402003800).
- Seeds that lose single keys allowed no node to stop, even when both of a writer's own copies of a slot were lost in turn (2000400001523). The writer cannot tell that from a rollback.

For 1250400010848 I first suspected the search for causes, a stale claim and a wrong clock. The trace had no sign of any.
