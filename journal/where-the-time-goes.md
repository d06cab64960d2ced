# Where the time goes

**The question,** written before any machine was started. On the brief's tree, 30 billion nodes with a key on each, how far is the main job from what the hardware allows, and what fills the gap?
One machine cannot say: the tree takes over 2.5 TB, and a machine of the pool has 32 GiB of disk.

**This table is of 15 billion nodes, half of the brief's.** [Two loads of the full size failed](#the-loads-that-failed), and half was what the remaining 225 core-hours could hold. The rest is the brief's:
a key on each node, a tree 400,000 deep, 4,000 writers who offer 1.5M nodes a second, and 200 queriers with the mix of filters. Every answer was checked, and none was wrong. The build was `9c5a56b0`.

Queries meet the brief's 5 s, and are near the links' limit. **Appends do not keep the brief's rate,** and their p99 is 3 to 13 s.

## The table

The main job ran three times, each on query nodes that had just started. The shares and the stages of a commit are those of the first and longest run, which had the best appends.

| phase | took | the limit | half, 90%, last machine | typical request, slowest 1% | computing, sending, disk, stolen, waiting, in % | waiting for | why the last were last |
|---|---|---|---|---|---|---|---|
| load | 2,158 s, paced at 7M nodes/s; the levels 18 s more | 600 s on all cores; 1,000 s on the compact machines' | ingest 2,158, 2,159, 2,160 s; compact 2,177, 2,178, 2,178 s | a commit 223 ms on average | ingest 9, 14, 0, 10, 67; compact 23, 24, 0, 10, 44; stores 2, 23, 2, 8, 65 | the pace, and other writers' parents | No tail, since all wait for each other 500 times. The last owner had lost 60% of its time to its host, and had half the mean work |
| appends | **1.53, 1.33 and 0.87M** of 1.5M nodes/s | 0.04 s, and 0.2 s for the slowest 1%; about 3M nodes/s | | **0.33, 0.78 and 8.2 s; 3.2, 4.1 and 12.9 s** | ingest 24, 22, 0, 14, 40 | A commit's 241 ms: 55 for its slot, 8 encoding, 93 the write, 7 earlier slots, 67 the look at its own and its parents' logs, 12 the record. Beyond that, other writers' parents | Waiting for others, mostly after [a partition has moved](#appends) |
| the lowest level's 485 jobs, in the load | 3.9 s each; the levels' lag 16 s, at most 33 | 0.3 s each | its 16 shares 2.4, 3.3, 3.6 s | 3.9 s; 9.3 s | the compact machines above | A share computes for 0.7 s of its 2.4. Otherwise it waits for its reads, or behind merges | A slower machine: hosts took 20% of the last share's, and 11% of the median share's. The tail is only 0.35 s |
| queries, warm | 0.36, 0.36 and 0.33 s on average | 0.26 s | | 0.32, 0.33 and 0.30 s; 0.98, 1.02 and 0.90 s | query 16, 35, 0, 9, 39 | The link, which is 73% full on average. The typical first byte comes after 0.11 s and two rounds of reads | More bytes on a fuller link: the slowest 1% have 15 MB against 9, and spend 78% of their time after the first byte. Five nodes with [twice the queriers](#what-the-benchmark-added) had 83% of them |
| queries, cold: 200 at once | 3.0, 1.7 and 1.8 s | 0.27 s | 1.2, 2.2, 3.0 s; then 1.2, 1.4, 1.7 s and 1.3, 1.6, 1.9 s | 1.1, 1.1 and 1.0 s; 2.9, 1.6 and 1.6 s | query, up to the 90%: 11, 20, 0, 10, 59 | The store: 11 or 12 rounds and about 120 reads, which take 0.8 to 0.9 s before the first byte | Twice a slower machine, of which its host took 71 and 47%. Once more work: twice the queriers, with 30% taken |

[where-the-time-goes/](where-the-time-goes) has the script's whole output for each run. The three above are `main`, `again` and `third`.

### How it was counted

- **Shares** are of all cores of a role, from `/proc`. Computing is the process's user time. Sending is the kernel and all other processes. By `perf`, that is mostly the tunnel and the network's drivers. Disk is idle time with I/O outstanding; the stores' disks were busy 7% of the load.
  Stolen is what the host gave to others. Where one machine is named, it is a share of the time in which that machine wanted to run.
- **The load's limit** is the CPU time that it used, 74 of 262 cores throughout, divided by the cores. So it is the limit of today's work, not of the least possible work. Links would allow 340 s, and disks 160 s. The load was paced, so its time says only that 7M a second hold.
- **An append's limit** is one write to the store, at the stand-in's median and p99. Its rate is what the ingest machines' cores would give if they were all busy, and no host took any.
- **A job's limit** is its 11 s of CPU on 36 cores. Its 2.2 GB on 12 links take as long. Shares are the calls that compact nodes answered during a job, so a few belong to other levels.
- **The queries' limit** is 200 replies of 8.9 MB on 12 links of 580 MB/s, the most that a query machine sent. If replies went in order, that would also be the p99. A cold query adds one read.
- A request's time is the generator's, to the last byte. An append counts from when it was due. Batches that were still unsent at a run's end are left out, so the slow runs were worse than shown.

### The machines

| | load | main job |
|---|---|---|
| stores, with S3's latencies | 56 with 2 cores | the same |
| ingest | 24 with 4 cores | 6 of those |
| query | | 12 with 4 cores |
| compact | 12 with 3 cores | 6 of those |
| generators | 6 with 3 cores | those, and 6 with 4 |

They are virtual, with AMD EPYC cores, and nodes had `--memory 8GiB`. Links are tunnels that use the machines' own cores, 2 to 6 ms for a megabyte. By `hardware.py`, one pair carries 70 to 370 MB/s, and a disk takes 1.8 GB/s.
**The hosts were crowded.** They took 30% of the time that the ingest machines wanted, and up to 70% of single ones for minutes. That is harsher than a cloud with dedicated cores, so read the appends as a test with slow machines.

    run.py --role bench ... -- --shard I/6 --compress --tree big --nodes 14.3G --writer-changes 500 --partitions 48 --load-rate 7M --phases load
    run.py --role bench ... -- --shard I/12 --compress --tree big --phases burst-mixed,mixed --warmup 15 --seconds 60
    time_table.py report.json FOLDERS --link 580

A path changes writer 500 times, as in [the load without keys](separate-machines.md#thirty-billion-nodes), and not 4,000 times. The paths asked for are 376,000 deep on average. The second and third runs measured 25 and 20 s.
The tree has 15.08 billion nodes in 1.37 TB, and its count was exact. It was not verified. A node takes 91 bytes, where a small tree had suggested 80, so late in the load each store's old files were partly moved to a second volume, behind links.

## Past the brief

Each row is one run of 15 to 60 s, with 1.5M nodes a second offered unless it says otherwise. Lean queries ask for rare kinds with `keys=matching`, in the compact format, and get 0.3 MB.

| run | | queries/s | their median, p99, s | M nodes/s | acknowledgement median, p99, s | takeovers |
|---|---|---|---|---|---|---|
| `main` | the main job | 563 | 0.32, 0.98 | 1.53 | 0.33, 3.2 | 3 |
| `again` | the same | 552 | 0.33, 1.02 | **1.33** | 0.78, 4.1 | 7 |
| `third` | the same | 609 | 0.30, 0.90 | **0.87** | 8.2, 12.9 | 6 |
| `small` | the same on a tree of 20 million nodes | 574 | 0.31, 1.02 | **1.02** | 6.2, 10.0 | 4 |
| `alone` | no queriers | | | **1.34** | 2.5, 4.9 | 4 |
| `wide` | no queriers, and 12 more owners that had just joined | | | **1.30** | 2.2, 6.7 | 11 |
| `double` | 3M nodes a second | 574 | 0.32, 0.93 | **1.94** | 5.5, 8.5 | 2 |
| `crowd` | 1,000 queriers | 486 | 1.7, **7.6** | 1.51 | 0.29, 0.93 | 0 |
| `lean` | lean queries | 2,353 | 0.07, 0.31 | **1.25** | 2.9, 5.1 | 7 |
| `lean-crowd` | 2,000 lean queriers | 7,272 | 0.27, 0.90 | **0.74** | 6.3, 10.1 | 7 |

The small tree was loaded at 85,000 nodes a second beside `lean`, `crowd`, `lean-crowd`, `third` and `double`.

- **Appends break first.** Queries pass 5 s somewhere between 200 and 1,000 queriers. There the mean is 2.1 s, the p99 7.6 s and the slowest 20 s, because replies share a full link and do not go in order. With lean replies the query machines' cores are full at about 7,300 a second.
- **The tree's size costs only cold queries.** The warm p99 is 0.9 to 1.0 times the small tree's. The cold one is 1.2, 1.2 and 2.1 times its 1.34 s, with 11 or 12 rounds against 5.
- **Leaves.** In `main` the median is 0.20 s for a hot leaf, 0.37 s for a fresh one and 0.41 s for one never asked for, half of which are from the load. Lean, they take 8, 106 and 157 ms.
- **`bugs`** took 0.91 s on a query node that had never been asked for it, and then 0.48 s, for 150,794 crashes. No appends to that tree ran meanwhile, and its answer was not checked.

### Appends

No fault was injected and nobody was suspended. But for those in `wide`, every takeover was the balancer's. This is the median acknowledgement in `main`, second by second, with a star for each takeover:

    from 21 s:  0.8 0.4 0.3 0.3 0.3 0.4 0.6* 1.5 1.8 1.6 1.3 1.1 0.7 0.4 0.3 0.2 0.2
    from 48 s:  0.3 0.2 0.3 0.3** 0.6 1.4 1.2 0.9 0.5 0.3 0.2

One partition of 48 moves, and the *median* of all 4,000 writers rises fivefold for five seconds. In `search` a writer needs parents that others wrote half a second earlier, so any longer delay spreads to all.
An owner answered in 0.29 to 0.54 s on average in every run, which leaves little of that half second for catching up. So in worse runs the delays add up. A new owner also lacks the parents: up to 300 a second then come from the store, and otherwise almost none.

The only run with no takeover was the only one with a p99 under a second, although hosts took 55 and 63% of two of its owners. That is a correlation: the balancer cannot be turned off, and one rise in `again` came with no move.

My first guess was that the generators' links were full of replies. `alone` shows that this was wrong, and `small` that it is not the tree's size. `wide` does not show that more owners are useless, since one old owner kept over a quarter of the load.

## The loads that failed

| | offered | stores, ingest, compact | took | ended by hand after |
|---|---|---|---|---|
| 1 | 20M nodes/s | 128 with 1 core, 32 and 24 with 3 | 6.1M | 3 minutes |
| 2, without the 26 most disturbed machines | 14M | 112, 28, 20 | 4.9M | 4 minutes |

The machines were only about a third busy. Each change of writers waits for the slowest owner, whose writes took 0.5 to 5 s while the median owner's took 0.1 to 0.25. Mostly it had lost over half of its time to its host.
One had instead been given four partitions, where the others had two. In the second load, one owner with 65% stolen was the slowest for 40 s. Meanwhile there were 175 takeovers, and the stores got 30,000 listings a second.

I guessed that the disturbed machines would stay the same. They did not: others were disturbed within minutes. I then guessed that the store's latency mattered, and a minute with instant stores gave about 4M a second.
The third load changed the stores' and owners' cores, the rate and the hosts at once, so I do not know which of those made it hold. It too had about 190 takeovers.

At 7M a second the full size needs about 120 stores of two cores for 72 minutes, or 470 core-hours. These runs took 290: under one to measure four machines, 75 for the failed loads, and 215 for the third cluster.

## What the benchmark added

Every generator hands its queriers to the query nodes from the first one on (`Target::queriers` in `crates/bench/src/target.rs`). With 12 generators, five nodes got 20 to 24 queriers, and seven got 12. An even spread should lower both p99s.

## The bottlenecks, by their cost

Paths are under `crates/`, at `9c5a56b0`.

| | what | cost | code |
|---|---|---|---|
| 1 | A moved partition or a slow owner delays all writers | 2 to 12 s of the appends' p99, up to 42% of their rate, and both full loads | `engine/cluster/src/cluster/balance.rs` moves partitions from 40% busy on, and judges by busy time alone. `engine/ingest/src/ingest/owner.rs` stops appends for the takeover, and `parents.rs` then reads the store. `stream.rs` refuses the batches behind a late one after 2 s |
| 2 | A cold path takes 11 or 12 rounds | 0.8 s of a typical 1.1 s. It is the only cost of queries that grows with the tree | `engine/query/src/query/resolve.rs` follows trails, and each old block costs a pointer, an index and a head in `engine/storage/src/lsm/archive.rs` |
| 3 | Replies are large, and share a full link | 0.7 s of the warm p99, and 5.5 s with 1,000 queriers. Sending takes twice the CPU of computing | Keys are at least 6 of 8.9 MB (`protocol/src/arrow`). `server/src/transport/download.rs` gives up a reply's turn when its socket is full |
| 4 | A commit takes 241 ms, six times one write | 0.2 s of every append, and the slack that 1 needs | `engine/storage/src/log/writer`: gathering, two copies, and then the look, with `engine/ingest/src/ingest/parent_logs.rs` |
| 5 | Merges of the archive's tables | The largest job: 2.8 of the jobs' 8.8 cores in the load. They wrote 32, 35, 35 and **76** bytes a node by quarter, read as much, and still took 3 cores in `main`. The compact machines set the load's limit | `engine/storage/src/lsm/table/merge.rs`, for the index rows that `engine/ingest/src/compact/archive.rs` adds |
| 6 | The lowest level reads the blocks again | 2.5 cores, and 70 bytes read a node for 4.4 written. Its jobs take 13 times their limit | `engine/levels/src/levels/build` |

So the appends wait, and need other coordination, not less work. Warm queries are within 1.4 times their limit on average, and need fewer bytes, sent in order. Cold ones need fewer rounds.
