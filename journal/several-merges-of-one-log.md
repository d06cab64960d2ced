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

## Wrong guesses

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
