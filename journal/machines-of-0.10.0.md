# 0.10.0 on separate machines

Each question was written here before its cluster was started. The machines are those of [the earlier runs](separate-machines.md): virtual, on shared hosts, with tunnelled links and stand-in stores.

## The fleet

**The question.** Do 45 machines of four cores take 5M nodes a second in 1,000 trees, and survive the loss and the return of a third of them? No append may wait over 5 s, and no healthy owner may be suspended.
0.9.0 [failed this](separate-machines.md#one-run-of-090). One machine cannot say: it carries a tenth of that rate, has no real partitions, and no host takes its cores from one process alone.

**All six runs failed.** The first two had no wrong answer and no lasting storm. They had [0.9.0's command](separate-machines.md#one-run-of-090), 30 ingest, 6 query and 9 compact machines, 16 stores and 12 generators. A third of each role was cut off for 40 s, at about 160 s.

| | 0.9.0 | [first run](machines-of-0.10.0/fleet-1.txt), `c25fba9f` | [second run](machines-of-0.10.0/fleet-2.txt), with [the cures of the first](passing-the-load-on.md) |
|---|---|---|---|
| nodes a second, in the last 190 s | 2.68M | 4.44M | 4.95M |
| acknowledgement p99 before the cut, s | 0.6 to 159 | 0.9 to 4.6 | 0.45 to 1.3 |
| longest wait at the cut, s | over 100 | 19 | **8.8** |
| longest wait after the return, s | over 90 | 71 | **17**, and **21** at the end |
| takeovers, with those of the start and the end | over 5,500 | 3,685 | 3,029 |
| suspended, but not cut off | up to 20 at once | one compact node | **two owners**, and up to ten members as the load ended |
| appends and compaction, a month | $157,000 | $72,500 | $62,900 |

**The last column is not all the engine's gain.** Its benchmark's writers gather what is overdue, as the clients do, and the earlier ones could not catch up. Its hosts also took less: 8 to 16 cores of the owners' 120, against 7 to 22.

The return is now worse than the cut. For 40 s after it there are 12 to 26 takeovers a second, while hosts take over 70% of some owner. The wait of 15 s at about 265 s came with hardly any takeover.
A wave of suspensions began as the load ended, and lasted 28 s. No store's disk was full. [All of these were traced later](moves-that-took-seconds.md).

### The third run

**The question.** Why does a move from a slow owner take 6 to 12 s there, and why did 5 to 10 s pass before such an owner was relieved? The second run's records show both, but not what was waited for.
So this run logs each slow stage of a takeover, and the coordinator's verdicts. It also has the first cures. One machine has not shown either delay, since its stores and links are never slow one at a time.

### The fourth run

**The question.** The third run traced its longest wait to a takeover that queued behind a search for the end of a live log. With that cured, do any takeovers still take seconds for no slow request, and what waits are left?

### The fifth run

**The question.** Does the build with [all the cures](moves-that-took-seconds.md#the-changes), and no extra logging, keep the targets? The fourth run lacked the rule that moves wait for a slow store.

### The sixth run

**The question.** In each of the last four runs some store had no idle time, since the stores use 55 to 65% of their cores before hosts take any. Which waits are left with 32 stores of four cores, where there were 16 of three?

### What those four runs showed

**None kept the 5 s, and the waits are no shorter than in the second run.** What did change is that no owner was suspended unless it was cut off. But the records of these runs end with the load, so they do not cover the time of the second run's wave.
The benchmark reported no wrong answer. Each run had other hosts, the same command, and a release build without link-time optimisation or SQL.

| | [third](machines-of-0.10.0/fleet-3.txt) | [fourth](machines-of-0.10.0/fleet-4.txt) | [fifth](machines-of-0.10.0/fleet-5.txt) | [sixth](machines-of-0.10.0/fleet-6.txt), with 32 stores |
|---|---|---|---|---|
| the build | the cures of the detector, and trials of 4 s | also, a release ends a search | all cures | all cures |
| nodes a second, in the last 190 s | 4.97M | 4.94M | 4.95M | 4.95M |
| longest wait before the cut, s | **17** | **21** | **7.0** | **25** |
| at the cut | **15** | **12** | **17** | **21**, most of it from before |
| in the 50 s after the return | **12** | **13** | **13** | **21** |
| seconds of 320 with a wait of over 5 s. The second run had 63 | 72 | 101 | 81 | 282 |
| owners suspended, but not cut off | 0 | 0 | 0 | 0 |
| such suspensions of query and compact nodes | 1 | 16 | 2 | 1 |
| reliefs of lagging owners | 5 | 3 | 10 | 31 |
| takeovers | 3,019 | 2,793 | 3,180 | 5,313 |
| spans of 10 s, of 32, in which some store was under 10% idle. The second run had 7 | 9 | 27 | 24 | 18 |
| cores that hosts took from the owners' 120 | 7 to 16 | 7 to 16 | 3 to 9 | 11 to 21 |
| appends and compaction, a month | $71,700 | $74,700 | $71,400 | $87,300 |

- In the third run, one store was overloaded from 148 to 168 s, which covers the cut. In the fourth, a host took 37 to 78% of one store from 50 s on, and reads of 22 bytes took several seconds there.
- In the fifth, most takeovers of the cut had ended after 4 s, but those of two heirs took 7 to 13 s. That build logged no stages, so the cause is not known. At the return, two owners' slots took 0.5 to 1.3 s to write.
- **The sixth did not answer its question.** Twice the stores still left one without idle time, and hosts took more from the owners than in any other run. Perhaps the added machines shared those hosts. Owners lagged from the first seconds, one after another.
  One wrote its slots in 0.9 to 2.8 s for 20 s, and was not relieved. That was not traced. Before the cures it might have been suspended.

So these runs cannot show what a cure gains, nor rule out that one costs something. Each took 38 core-hours, and the sixth 51.
They do show that the target asks for more than cheap failovers. While hosts take most of one machine of 46, writers that fork from each other must get past it within a few seconds.

## The brief's tree

**The question.** Does a tree of 30 billion nodes with keys load with the new levels, and is the main job's p99 there within 1.5 times a small tree's? [The last attempt](where-the-time-goes.md) reached half of that size, with the old levels.
One machine cannot say, since the tree takes about 3 TB. That needs 150 stores for their disks alone.

**It loaded, and the main job keeps the brief's 5 s beside 1.5M nodes a second.** It misses the next targets of 1 s warm and 2 s cold, and paths are slower than they were with spans at half the size.
Every path that the benchmark asked for was checked, and none was wrong. The tree was not verified.

The build was `96d6e4e2` with the commits that landed as `7c775b23` and as `1c41d283` to `655bcd65`, and without SQL. Later commits changed how indexes and large cells' routes are read, and were not run here.

| phase | took | the limit | half, 90%, last machine | typical request, slowest 1% | computing, sending, disk, stolen, waiting, in % | waiting for | why the last were last |
|---|---|---|---|---|---|---|---|
| load of 30.16 billion nodes | 2,330 s, paced at 13M nodes/s; the levels 85 s more | 1,380 s on the compact machines' cores | ingest 2,331, 2,331, 2,333 s; compact 2,398, 2,414, 2,414 s | a commit 265 ms on average | ingest 11, 17, 0, 11, 61; compact 29, 31, 0, 9, 32; stores 2, 26, 1, 10, 61 | the pace | Ingest has no tail. The levels' last 85 s were not traced; the merge at rest is my guess |
| appends | 1.50, 1.50 and 1.51M of 1.5M nodes/s | 0.04 s, and 0.2 s for the slowest 1%; about 2.9M nodes/s | | 0.26, 0.24 and 0.26 s; **0.54**, 0.44 and **0.89** s | ingest 27, 25, 0, 13, 35 | A commit's 219 ms: 45 for its slot, 5 encoding, 91 the write, 8 earlier slots, 57 the look, 14 the record | The owners differ by under a tenth, so it is the store's slowest writes. The third run's 0.89 s was not traced |
| queries, warm | 0.46, 0.53 and 0.50 s on average | 0.26 s by the links, and 0.30 s by the cores at today's work | | 0.44, 0.46 and 0.46 s; **1.2, 2.4 and 1.7 s** | query 26, 38, 0, 6, 30 | The first byte takes 0.20 s and three rounds. The links are 61% full | More bytes: the slowest 1% have 14 MB against 9, and eight rounds. In the second run, two machines that lost 33 and 46% to their hosts had 59 of the 96 slowest |
| queries, cold: 200 at once | 3.0, 2.8 and 3.1 s | 0.27 s; 1.5 s by the cores at today's work | 2.2, 2.6, 3.0 s; then 2.0, 2.4, 2.9 s and 2.5, 2.9, 3.0 s | 2.0, 1.8 and 1.6 s; **3.0, 2.6 and 2.9 s** | query, up to the 90%: 22, 36, 0, 9, 33 | 12 rounds, with 380 reads and 15 MB from the store for each path | Twice the machine that had lost most to its host, 30 and 24%. Once none stood out |

The shares and stages are the first run's, which measured 60 s. The other two measured 25 s. They are counted [as before](where-the-time-goes.md#how-it-was-counted), and [machines-of-0.10.0/](machines-of-0.10.0) has the script's whole output.
The rates are those of the warm phases. In the ten seconds or so of each cold phase, which begin with new streams, the rate was 1.44, 1.28 and 0.90M.

| | 15 billion, spans | 30 billion, cells | 20 million, cells |
|---|---|---|---|
| nodes a second, in millions | 1.53, 1.33, 0.87 | 1.50, 1.50, 1.51 | 1.52 |
| acknowledgement p99, s | 3.2, 4.1, 12.9 | 0.54, 0.44, 0.89 | 0.86 |
| warm p99, s | 0.98, 1.02, 0.90 | 1.23, 2.35, 1.68 | 1.35 |
| queries a second | 563, 552, 609 | 432, 375, 400 | 482 |
| cold p99, s | 2.9, 1.6, 1.6 | 3.0, 2.6, 2.9 | 2.2 |
| a cold path's median rounds and reads | 11 or 12, about 120 | 12, about 330 | 10, 29 |

So the large tree's p99 is 0.9 to 1.7 times the small one's when warm, and 1.2 to 1.3 times when cold. **That flatters it.** The small tree ran once, and one of its query machines lost 77% to its host in the burst. The cold medians differ by 1.8 to 2.4 times.
The first column had other hosts and more generator cores, 42 against 36.

### What stands in the way

1. **A cold path makes 330 reads, and a warm one 42 on average.** The small tree's make 29 and about 2. The tree ended with 16 runs of the second tier, each in 512 files, since large runs are merged only at four times the usual number. A path has a part in each. That this causes the reads was a guess, and [a scaled tree says otherwise](reads-of-a-large-tree.md).
2. **Query machines compute for 29 ms a path,** against 11 on the small tree. With the tunnels that fills two thirds of their cores.
3. **The levels keep 16 bytes for each node,** 480 GB in all, and the whole tree takes 97 bytes a node. Spans took about 91.
4. **The levels' lag was flat, but its median was 28 s in the load and 18 to 21 s in the main job.** The target is 15. The log's merge alone lagged by 11 to 13 s.
5. Three stores were written 140 to 150 GB, and the median one 50. They probably held the manifests, and the levels' one names all 8,500 of their files.

### Other calls

Each was one call to a cluster with 12 query nodes and no other load, about 301,588 crashes. `bugs` and `counts` agree on that number.

| call | seconds |
|---|---|
| `bugs`, twice | 0.91, 0.72 |
| `counts --kinds crash` | 15 |
| a search of the crashes for a text that none has | 24 |

### The machines and commands

| | load | main job |
|---|---|---|
| stores | 150 with 2 cores | the same |
| ingest | 36 with 4 cores | 6 of those |
| query | | 12 with 4 cores |
| compact | 26 with 4 cores | 6 of those |
| generators | 12 with 3 cores | the same |

    run.py --role bench ... -- --shard I/12 --compress --tree big --nodes 28.6G --writer-changes 500 --partitions 72 --load-rate 13M --phases load
    run.py --role bench ... -- --shard I/12 --compress --tree big --phases burst-mixed,mixed --warmup 15 --seconds 60

A path changes writer 500 times, and not 4,000. The query nodes were restarted before each run. The stores held 3.4 TB with their garbage, so old files of each were moved to a second volume, behind links. It all took 500 core-hours.

### The trial that came first

Before that, 16 stores, 30 owners and 15 compact machines were offered 11M nodes a second for 950 million nodes, at `c25fba9f`. They took 7.5M, probably because the stores were too few.
The levels' lag rose to 66 s, and went on rising after the load. [Rows held the merges up](rows-held-merges-up.md). With that fix a merge's median job took 6 s in place of 27, and made 300 requests for a million nodes in place of 1,700. The two runs also differ in their machines.
No test on one machine had shown this, so two minutes of a trial saved the large load.

## Four billion nodes, with SQL

**The questions.** The levels' merges have changed since the large load: each begins with a survey, and may leave runs unmerged. Does the lag stay flat while a tree grows to four billion keyed nodes in a quarter of an hour?
And SQL has never run on a large tree. How long do `bugs`, a count by kind, a search of the crashes and a window along paths take there, on 24 cores and beside appends? What does such a query do to the main job?
One machine has neither the 450 GB nor the cores. The cluster is the large load's, scaled to a third of its rate.

## Twelve minutes on nine machines

**The question.** Do three 4-core machines of each role hold 1.5M keyed nodes a second for 12 minutes, with a flat lag under 15 s? [The old levels did not](separate-machines.md#every-shape-on-nine-machines), and the present ones have held that rate only for under a minute, since one machine's disk holds no more.

**A further question,** written while `search` was falling behind with the default `--memory` of 4 GiB. The compact machines have idle cores, and run few of the levels' jobs at once. Is their memory the limit? The same machines repeat the run with 12 GiB.
