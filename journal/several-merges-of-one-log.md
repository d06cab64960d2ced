# Several merges of one log

## The problem

A partition's merges of its log ran in turn, and each took at most 64 MiB at the default `--memory`. The main job gives a partition 12 MB/s. So it fell behind once a merge took 5.5 s,
however many cores were idle, and its appends were refused at 512 MiB. On nine machines a slow compact machine took 6 to 10 s for a merge, and the others 2 s. Reading the code showed two more causes:

- Offers went by counted jobs. A slow keeper gave its own merges away, and so looked free for those of others.
- After a helper's merge, a keeper took the log for its owner's again. It then waited for as long as the last run had taken to fill, and 2 s more. So each merge was larger than the last, up to 64 MiB.
  [The long run](machines-of-0.10.0/nine-search-4.md) had merges of 57 MB on average, although 32 MiB are due.

## The options

| option | built | why, or why not |
|---|---|---|
| Larger merges | no | They raise the rate of one worker, and the lag with it |
| The keeper holds all claims, and hands tasks to a `Crew` | no | Its order would be local. But two tries at a task share their files' names, the owner's merges from memory would be a second way, and a slow keeper would still be in every merge's path |
| A manifest that lists runs ahead of its floor | no | Nobody would wait for a turn, but it is a new format, and every reader would have to know it |
| **Several claims, published in order** | yes | No stored layout changes, and a claim already protects a job's files |

## What was built

- The next merge is due once 32 MiB are unclaimed. A job that ends early is sealed at once, and keeps its claim until the floor reaches it (`Root::turn`). Its files are looked for when it is published, as before.
- A merge's summary was the manifest's counts of kinds with its own added. Now only a merge that is claimed at the floor does that, and the others add theirs when they are published. Ties already worked so.
- A node that waits for its turn fills a gap before it, and races a first merge that is late. It has room, it has just shown its speed, and it is reading the manifest anyway. So no new message is needed.
- A node's load is its counted jobs times its slowness, which is how much longer than 2 s its recent merges of a full log took. That includes waits for memory, threads and the store. Idle time would be the wrong measure here, since the levels' jobs yield to a log's merge.
  It replaces a keeper's rest after a merge that was slower than the log.
- A reminder of a claim was an offer that nobody could refuse, so a slow holder got a further job with it. It is now no offer.
- An owner leaves its merges when it uses half of the cores that other programs leave it. Others count for at most half of the machine, so that a cluster on one machine does not read what its owners have in memory.

## What it gains

Real processes on 8 cores: one partition got 200,000 nodes a second from a small owner, for 60 s. The three compact nodes ran for 2, 6 and 6% of each 100 ms, by SIGSTOP. The new program also had other changes of that day.

| lag in s, two runs each | f34497fd | new |
|---|---|---|
| the merges', median | 15.1, 11.7 | 8.0, 9.2 |
| the merges', worst | 33.0, 21.1 | 13.2, 15.6 |
| the levels', worst | 68, 57 | 41, 47 |

No run had a refusal, and the new lag was not flat in the first run: its worst rose from 8 to 13 s by quarter.

On nine machines with one of each role a third slower, each build ran once:

| | f34497fd | with the levels' and the owners' changes | also with this one |
|---|---|---|---|
| the longest merge of a log, s | 10.1 | 4.1 | 4.2 |
| the merges' lag: median, worst | 7.5, 25.2 | 6.7, 11.3 | 5.9, 9.6 |
| the levels' lag: median, worst | 18.4, 42.8 | 12.5, 20.3 | 13.7, 27.9 |

So most of the gain there came before this change, and **the levels' worst lag still misses 20 s.** Of the merges' lag, 3 s are the time to fill 32 MiB, 1.6 s the merge, and the rest a keeper's looks and swaps.

In the stories of `appends/logs_behind.rs`, a merge that hangs costs a lag of 8 to 9 s, and cost 18. With links of 1.5 times the log's rate, and one of a half, f34497fd lagged by 20 to 25 s. The story's present links are faster, and were not tried on it.

## Many kinds: a patch

[This patch](many-kinds-in-merges.patch) takes the compact node of `memory/many_kinds_kill_compact_nodes` from 823 MiB to 353 and 321, with `--memory 512MiB`. Compression was not the cause, since a head lists its kinds as they are:

- A log's merge took 64 MiB of slots, although their kinds need four times that again. The patch counts this against the merge's size.
- A merge of the kinds' table holds a file of each input, and reserved 24 bytes for a row that takes over 300. The patch reserves the most that a row can take, and gives that table files of 8,192 rows in place of 131,072.

It came too late for the whole suite, and only the stories on kinds have run with it. A story under a refusing allocator of 32 MiB, with 40,000 long kinds, still failed with it. That limit also counts the simulated store, and the cause was not traced.

## Wrong guesses

- A race that began at twice the racer's time often ended just after the owner's patience of 14 s. The owner then stood in for two minutes. It now waits for a young race, which fixed five of six rounds of the story. The sixth lagged by 20.2 s, until races began at 1.5 times.
- Letting the owner take over any overdue claim, and not only the first, passed merges back and forth while the store took no uploads: 20 swaps a minute, where a story allows 2.
- A race counted a merge's time from when the racer had first seen it, which is a whole fill too late. A job's number is the time of its claim, and gives the true age.
- A slow keeper waited half of its own merge's time for a helper. Where all were equally slow, that only added to the lag.

## A merge's CPU

On f34497fd, `perf` at 400,000 nodes a second gave 0.7 to 1.0 µs a node for an owner's merges, in `search` and `relay`. At the main job's rate that is 1 to 1.5 of 32 cores, and most of it runs at a lower priority than commits. **Nothing was cut.**

| share of the merges' threads | work | why it stays |
|---|---|---|
| about a third in `search` | Decoding each joined block, to add its nodes up afresh | That is the check that a merge balances. Adding the parts' sums instead would miss a body under the wrong head |
| a quarter | The kernel clears new pages | It came in bursts, probably as a virtual machine's memory was first used. Keeping freed memory for 10 s gave 0.63 and 0.71 µs, against 0.76 and 0.68, which is within the noise |
| about a sixth in `relay` | Encoding the entries' ancestries anew, relative to the joined block | The format needs it |
| 7% | Sorting the rows | A radix sort might halve it, which is 0.03 µs a node |

The bytes are at their floor for this design: a merge writes each node once, and reads it once unless the owner has it in memory.
