# One limit for a link

## The problem

Each bug on a slow link had got its own controller: a width for jobs, one for commits and one for lookups, a memory of the last slow commit, trials for copies of
arriving bodies, an inflow meter, solo transfers for commands, and a width with samples for forwarded batches. All of them guessed at the link's rate, and none
told the others. Two bugs were still open. A compact node's uploads below 20 Mbit/s timed out together for ever, and so did batches that several nodes forwarded to one slow owner.

## The design

`base/link.rs` keeps one estimate of the rate for each direction, and for the way to each owner. TCP shares a full link evenly, so a transfer of *b* bytes that took *t*
beside an average of *n* transfers shows a rate of *nb/t*. One sample is enough, where halving a width from 256 MiB took eight. Three things follow from that estimate.

- **The limit.** Each priority has a horizon: 4 s for commits, 2 s for lookups, 1 s for the log's merge, and 0.4 s for the rest. A transfer starts if the bytes of its own and higher priorities pass in that time.
- **The hedge.** A request is hedged when it is slower than most in its lane, and has taken twice what the link explains. The percentiles and the budget are unchanged.
- **Making way.** Nothing shows an upload's progress. After 7 s it bounds the rate from above, and uploads that such a link has no room for are dropped and queue again. This replaces both solo transfers and the forwards' samples.

A slow transfer does not count if a later one has overtaken it, as in TCP's RACK. That keeps slow keys and lost connections from closing the link. The estimate expires when no transfer is slow.

A sender cannot see the other senders to one owner. So a batch that is 10 s old goes on only while the owner gives its sender the turn.

Throttling still has its own rule, since it counts requests and not bytes. It shares the queue, `base/limiter.rs`.

## Results

All are in simulated time.

| case | before | after |
|---|---|---|
| 16 uploads of 16 MiB at 10 Mbit/s, which need 215 s | never end | end within the test's 430 s |
| six nodes forward to one owner, whose link needs 50 s for them | never saved, with batches that needed 60 s | saved within the clients' 90 s |
| commits, merges and endless derived work on 45 MB/s | the test's limits: 5, 26 and 8 MB/s, commits under 200 ms | 5.2, 26.3 and 13.1 MB/s; 120 ms |
| a cold path with S3's latencies: p50, p99 of 600 | 429, 591 ms | 434, 578 ms |
| the same while 2% of requests stall | 442, 593 ms | 448, 604 ms |
| a commit of 10 kB: p50, p99 of 1,800 | 65, 164 ms | 63, 173 ms |
| the same while 2% of requests stall | 68, 202 ms | 67, 195 ms |

So the tails did not move. They were measured before the log gained its third key, with [this story](rivals/measure_tails.rs).

## What failed

| tried | what happened |
|---|---|
| Throttling by a small step for each success and refusal | 46 s and then 26 s for work that the quota allows in 20. The first second's refusals drove the limit too low, it was lifted for calm, and the next burst began that again. Setting it to what the store served takes 21.6 s, so that rule stayed |
| An overdue upload's bound counts as a sample | It raised the estimate tenfold, and hid the true samples as overtaken. Commits used 59 to 67% of the link, and now over 75% |
| *n* as the larger of the counts at a transfer's start and end | I blamed this for a link that kept opening, since the first to start and last to end seems to have been alone. A true average changed nothing there, and the cause was the next row |
| A 404 is a quick transfer of the bytes that were asked for | Each look for a log's next slot opened a 20 kB/s link wide |
| On a full link, one hedge at a time | With two transfers admitted, that is a third of the link. It is now one in 2.5 s |
| Hedges of uploads run until they are replaced | Commits that needed 10 s took over 20. A hedge now has a short time to prove itself |
| Lookups wait 7 or 14 s for the link | A scan whose reads need 15 s was refused every time, after using the link for 14. The old limit had hidden this behind a floor of 1 MiB |

Scans still take turns while the link is behind. A scan sends all its reads in its first 100 ms, before anything is known of the link.

Slow keys cannot be cured here, since a hedge goes to the same key. The log's third key is what avoids them.

## Fair turns

The turn stayed with one sender for as long as that had batches, and a batch that was dropped lost all that it had sent. A batch went on without the turn for 18 s, a figure chosen between a story that
failed at 20 and a seed that failed at 10.

Now the owner knows a slow batch by its digest (`cluster/turns.rs`). The batch keeps its place in the queue across attempts and senders. An overdue batch that has the turn outlives its append, and the owner keeps it
for the next attempt, which sends only the digest. The constant is gone: a batch asks for its turn when any transfer counts as overdue.

The simulation again lets half of the abandoned calls go on, and the story of many senders again needs its link for 60 s. Making those pass showed three more causes.

| cause | cost |
|---|---|
| The link's estimate expired while the transfers that had set it were still under way, and nine batches began at once | 12 batches that need 60 s were not saved in 90 |
| A lone owner probed the store with up to 1 MiB after each stalled commit, although it has no peer to be compared with | six senders took 93 s. This fix was measured together with the next |
| A batch that was begun with the link's rate known could still be dropped at 10 s, nearly whole | |

That story still resets abandoned calls, and keeps its link of 120 kB/s. At 20 kB/s, the heartbeats of seven members take about a third of the link.

**I was wrong about seed 1000000811691.** I had blamed unfair turns. With 0 to 29 ms added to the network's delay, it fails more often than not, whatever the forwards do.
In one such run its writers offered 2.5 MB at once to an owner with 1 MiB of memory and 20 kB/s. By estimate the two copies of those slots need 75 of the 90 s that a client waits. Batches were saved all the while.

| failures in 30 | 1000000811691 | 1000000811520 |
|---|---|---|
| fair turns | 18 | 5 |
| and an upload's deadline allows for the others on its link | 18 | 6 |
| and forwards on slow links are [compressed](rivals/compressed-forwards.patch) | 15 | 4 |

Neither addition was kept. These runs came before the fix of the expiring estimate.

## Requests that nobody polls

A request ran inside its caller's future. A caller that stopped polling, as a reply does whose client reads slowly, kept its room on the link, and later reported a slow transfer. Large attempts now run in tasks of
their own. Room that a waiter has been given and does not claim goes to the next after half a second.

That brought a livelock, which a seed found. An upload that made way now gave up its room only when its task had ended. So the other copy of the slot, overdue in the same instant, made way too, and both began again for ever.
The table above was measured with this bug in place.

Tasks also freed their room too early. Two merges that ended together let the levels in before they could send their next files, and fell from 26 to 20 MB/s. The room is now kept until the caller has the answer, or for half a second.

The same seed then stalled again on one slot, for 140 s. So that livelock, which I had found by reading, was not the only cause, or not the cause. I suspect that an upload makes way for its own hedge, or meets its deadline while it shares the link.
