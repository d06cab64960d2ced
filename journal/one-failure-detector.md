# One failure detector

## The problem

A member could be judged by its silence, its promptness, a small test of the store, a trial against a peer, a call-back on a new connection, and, if it was the coordinator,
by two comparisons of its own and by each member's. Several judged inside the member, and passed their verdict on disguised as a wait for the store.

Two bugs were open. A restart loop was excused by its peers' old strikes. And when the coordinator died with other nodes, its successor began to watch those only after its election, so appends waited for up to 2.9 s.

## The design

`cluster/detector.rs` is the only judge, and does no I/O. It sees heartbeats and one progress report, and holds each measure against the member's peers.

| before | now |
|---|---|
| The small test, trials with up to eight tries, and a search for a quick key | One probe: four new keys in the store that stalled, each with a quarter of the stalled commit's bytes. The first to end counts. Slow keys and single stalls do not delay that one, while a shared slow link delays all four |
| Call-backs through up to three members | The coordinator and each owner also call each other on a new connection once a second |
| The coordinator compares its reads and uploads with others' | It announces its own failure like any other. If it renews no roster for 15 s, it counts as lost |
| A poll, a hand-made first roster, and then a new watch | A candidate's polls feed a detector, which it keeps when it wins |
| Strikes less those that all peers have | A failure earns no strike if most peers are down or new at that moment |
| Of two equal sides that both have clients, the coordinator's wins until its roster is abandoned | The first to suspend the other wins. The loser cannot win that way again |

## Results

`zones.rs` in the simulation, with S3's latencies. A third of each role fails, while writers extend one another's newest nodes. Each cell has the median and the worst of 12 seeds,
for the longest wait of any append, in seconds. The load is light, since the simulation has no CPU. Other changes to the log landed between the two columns.

| nodes | the zone | failure, before | after | return, before | after |
|---|---|---|---|---|---|
| 9 | killed, with the coordinator | 1.39, 1.65 | 1.36, 1.50 | 0.70, 1.08 | 0.80, 1.34 |
| 9 | cut off, with it | 1.37, 1.48 | 1.25, 1.45 | 0.94, 1.26 | 0.85, 1.18 |
| 9 | killed, without it | 1.42, 1.64 | 1.21, 1.41 | 0.74, 1.20 | 0.72, 1.19 |
| 9 | cut off, without it | 1.40, 1.53 | 1.19, 1.38 | 0.99, 1.30 | 0.87, 1.07 |
| 18 | killed, with it | **2.24, 2.42** | 1.39, 1.56 | 0.82, 1.37 | 0.89, 1.12 |
| 18 | cut off, with it | **2.34, 2.89** | 1.46, 1.71 | 1.12, 1.32 | 1.02, 1.20 |
| 18 | killed, without it | 1.52, 1.67 | 1.25, 1.73 | 0.93, 1.14 | 0.92, 1.16 |
| 18 | cut off, without it | 1.54, 1.86 | 1.35, 1.93 | 1.12, 1.52 | 0.91, 1.08 |

No query waited over 1.01 s. In the five seconds after the failure, each node of 9 makes 54 calls, and each of 72 makes 60 to 80.

**The return still causes a dip.** Appends to the partitions that move wait about a second, against 0.25 s in calm. That is a release and a takeover, which the new owner begins only at the first append.
Placement with bounded loads also moves some partitions between survivors. Placing over all seats first would stop that, but would move them when a dead node's seat is forgotten. It was not built.

## What failed

| tried | what happened |
|---|---|
| Announce each failure as it is found | Two owners that died together were announced 77 ms apart. Each announcement placed the partitions anew, and waits reached 2.2 and 2.5 s. Members that are within a heartbeat of silence now go with the first, and a candidate waits for its poll |
| That head start for every member, also where all keep stalling | Only 17 of 27 nodes kept serving, and the story asks for 18. It now applies only to steady members, and a candidate that has stood still itself is patient |
| Tell suspended members of each change too | A frozen owner woke to the news, which two stories on fencing need it not to have. It gains nothing over its next heartbeat |

The folder did not shrink by much. The judges were a fifth of it, and the rest is placement, relays, last resorts, twins and the cluster's time.

## Two more steps in a zone's move

A later seed had an append wait 2.12 s. The head start for members that fail together had never applied, since a member's last heartbeat still counted as a call, which doubles its patience. Six failures were
announced over 200 ms, and one partition moved twice. With that mended, the story of stalling members fell to 17 of 27 again, so only owners now get the head start. Only their moves cost a takeover.

A zone also returned in two rosters a second apart, in the simulation and on real machines, and partitions moved twice. When one member's probation ends, those with under 1.5 s left now come along.

A candidate that had been paused for 3 s stood for election the moment it resumed, before its heartbeat loop had excused the pause. It suspended all 26 others. The excuse now comes before any judgement.
