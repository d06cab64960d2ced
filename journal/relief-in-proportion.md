# Relief in proportion

**The question.** On nine machines, runs in which an owner was relieved had an acknowledgement p99 of 11 to 24 s, and the others 1 to 4 s. Does relief do harm, and what should happen in its place?

## With relief and without

Each figure is from one run of `search`. The small **rig** is one machine with three owners, each pinned to a core, of which it uses 60 to 70%. 1,500 to 1,700 writers offer 550,000 to 650,000 nodes a second for about a minute. After 15 s a program like `scripts/machines/take_cores.py` takes a part of one owner's core.

| | with relief | with nothing moving |
|---|---|---|
| nine machines, a third taken: median and p99, s | 2.3 and 5.4 | 2.2 and 4.9 |
| the rig, a third taken: p99, s | 0.69, with no move, on busy cores | 0.36 |
| the rig, two thirds taken | 4.2, and the whole rate | 6.5 and rising, and 89% of the rate |

**So relief was not the cause, but it was no cure either.** Both ways lose, for opposite reasons. These are the owners of the nine machines:

| | the slow owner | the other two |
|---|---|---|
| nothing moves | 494,000 nodes/s, 3 to 10% idle, appends of 0.5 to 0.85 s | 493,000 each, 30 to 45% idle, 0.25 s |
| relief | nothing for most of the time, 63% idle | 720,000 at 0.3 s, and 880,000 at 0.45 to 0.6 s with 15% idle |

- Relief took all three partitions, so one heir had five of nine, and became the slowest owner.
- After each rest the slow owner got one partition, kept up with it, and then got the other two at once. It lagged again within 4 s. Its machine had shown all along that a third of it was taken, but only the process's own time was looked at.
- The first copy, by which a lag is judged, is under half of a starved owner's commit. Its look after the write took 203 ms against 42 to 51.
- The balancer could have moved one partition. But it waits for prompt appends, needs two rounds of 11 s, and saw three owners that each used about 40%.

## What changed

| change | in place of |
|---|---|
| Room is the idle time of the cores that a node may run on, and at most what its quota leaves | the process's own and stolen time |
| An owner is strained if its appends take 0.4 s and 1.6 times its peers'. It then counts as more than full, and the balancer plans for it at once | the loss of all shares for a lag, where most of the work is in heavy partitions |
| The balancer remembers the cost that the strain implied, for one to five minutes | trials that double the shares after each rest |
| The heavy partitions of an owner that loses all its shares are pinned | their return with the shares |
| No heir is planned past 100%, unless the giver is over twice that | no limit |
| A load of the last second, with its partitions | a smoothed share of the cores |

| the rig | before: p99, s | moves | after: p99, s | moves | the partitions in the end |
|---|---|---|---|---|---|
| two thirds taken | 4.2 | 10 | 2.7 | 2, and 1 as the load ended | 4, 1 and 4 |
| half taken, at 650,000 nodes a second | not run | | 1.6 | 3 | 4, 1 and 4 |
| stopped for nine tenths of the time, at 450,000 nodes a second | 6.4 | over 9 | 5.3; and 8.3 while other programs filled all cores | 3; and 4 | 4, 0 and 5 |

All these rows are of the first version. These runs are short, so their p99 is the debt of the first seconds. Before, that debt came again after each rest. Now the mean append was back at about 0.2 s within 15 s, and stayed there until the load ended, except on the full cores.

### On nine machines

The first version ran once, for 150 s, with a third of one machine in each role taken, and with that day's changes to proofs, paths and the levels. It held 1.50M nodes a second. **The median was 0.83 s and the p99 3.0 s, so the target of 1 s was missed.**
It made eight moves, where one was right:

| seconds | partitions of the slow owner and the others | what went wrong | the cure, which has run only in the simulation |
|---|---|---|---|
| 15 | 1, 4, 4 | The step grew in proportion to the strain | It grows with the root |
| 21 | 1, 5, 3 | An heir that was catching up counted as strained | Heirs are excused for 10 s |
| to 80 | the same | The remembered costs kept work from both others, while the slow owner was 35% idle | They are lower, with the root |
| 96 | 3, 3, 3 | Probably the slow owner's cost for more work was guessed from one second, as that of the quickest | It is its own time for each unit of work over two windows, with the kernel's share |
| 103 | 2, 4, 3 | | |

**No split of nine partitions had room to spare there.** The slow owner took 333,000 nodes a second with appends of 0.28 s. The others took 500,000 in 0.3 to 0.5 s, but 660,000 in about 0.6 s, with 12% idle.

The stories are in `failures/uneven_owners.rs`. Their owners queue for a simulated core, and their writers fork from each other. With an owner that is 3.5 or 5 times as slow, the longest wait is 1.5 to 2.9 s, and two or three partitions move.
The old rules ran only an earlier form of that story, with an owner three times as slow. They failed it: waits of up to 1.8 s lasted until a first move after 40 to 51 s.

## Wrong guesses, and options that stayed out

- **That an owner at 95% should lose work.** In the rig one that had lost a third ran at 85 to 95%, with appends as quick as its peers'. So other programs' time makes a node a bad heir, and is no reason by itself to move anything.
- **That an owner's CPU is in proportion to its work.** At 40% of the batches the rig's owners still used 45%, against 62%, since slots and calls cost the same and overdue batches are gathered. So the cores alone understate how far behind a full owner is. That is why its appends' time sets the size of a step.
- **Strictly one partition in a step.** A step takes 4 s to judge, and an owner that has lost two thirds adds over half a second of debt in each second. Not built.

## What is left

- **Ninths are too coarse,** and a stream never changes its partition. With 18 partitions the split could be 333,000, 583,000 and 583,000. But in the rig, at 800,000 nodes a second with 40% taken, 18 gave a p99 of 1.5 s and 9 gave 1.1 s, and the merges lagged twice as far. On nine machines 9 gave a median of 0.32 s and a p99 of 1.9 s in a second run, and 18 gave p99s of 2.0 and 5.9 s. So the default stays.
- **The first seconds.** An owner is found strained 3 to 5 s after it has become slow, and the move takes about one more. Only appends that end are timed, so an owner that is ten times as slow takes 8 to 10 s in the simulation.
- **A move is no cheaper than it was.** From an owner that ran for a tenth of the time it took 4.7 s, probably for the release. Its writers reach the new owner only after one more batch through the old one, which took 5 to 7 s there.
- **Light partitions still move by the older rules,** with their first copies, rests and trials.
- The first copy's time and the appends' time are two measures where one might do.
