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

**The lag stayed flat, and the scans agree. No window along paths gave an answer.** The build was `19b8bf31`, a release build with SQL, and every node had `--memory 8GiB`. The benchmark found no wrong answer, and no node exited by itself. The tree was not verified.

| phase | took | the limit | half, 90%, last machine | typical request, slowest 1% | computing, sending, disk, stolen, waiting, in % | waiting for | why the last were last |
|---|---|---|---|---|---|---|---|
| [load](machines-of-0.10.0/four-load.md) of 4.11 billion nodes | 862 s, paced at 4.8M nodes/s; the levels 38 s more | 380 s on the compact machines' cores | ingest 861, 862, 864 s; compact 882, 896, 899 s | a commit 257 ms on average | ingest 12, 18, 0, 13, 58; compact 23, 21, 0, 14, 42; stores 2, 21, 1, 12, 65 | the pace | Ingest has no tail. The last compact machine lost 57% to its host |
| [appends](machines-of-0.10.0/four-main.md) | 1.50M of 1.5M nodes/s | about 2.9M nodes/s by the cores | | 0.27 s; **0.53 s** | ingest 28, 24, 0, 15, 33 | A commit's 222 ms: 46 for its slot, 5 encoding, 92 the write, 7 earlier slots, 58 the look, 14 the record | The slowest owner lost 44% to its host |
| queries, warm | 324 a second | 0.26 s by the links, and the same by the cores | | 0.49 s; **2.7 s** | query 14, 29, 0, 17, 40 | The first byte takes 0.12 s and two rounds. The generators had 30% idle | One machine lost 76% to its host. It served 1% of the paths, and 106 of the 146 slowest. The others' p99 was 1.3 to 2.4 s |
| queries, cold: 200 at once | 2.3 s | 0.24 s by the links, 0.71 s by the cores | 1.7, 2.2, 2.4 s | 1.2 s; **2.2 s** | query, up to the 90%: 12, 21, 0, 13, 54 | 9 rounds, with 99 reads and 5.9 MB from the store for each path | The last machine got 29 of the paths, and most others 17 |

The main job ran once, for 45 s, when the tree had 4.6 billion nodes. The deepest path that was sampled after the load had 388,600.

**The lag.** By quarter of the load, its median was 28, 22, 25 and 21 s, and its worst 61 s. Those are the compact nodes' own metrics, every 3 s. The large load's median was 28 s, so the survey costs nothing that shows. The target of 15 is still missed.
All jobs together took 2.2 µs a node, and the tree 89 bytes. Beside 1.5M nodes a second on six compact machines, the median was 20 to 22 s.

**One machine was taken out by hand.** From about 140 s on, a host took 80% of one owner, and the load fell to a third. The owner was relieved of its partitions. But it stayed in the roster, so writers kept sending to it, and it took 5 to 7 s to forward their batches.
I stopped that node at 240 s. The rate was back within 10 s, and the load made up its delay.

### Questions across the tree

Six query nodes had 24 cores, and writers added 1.5M nodes a second. The tree had 4.1 to 4.5 billion nodes in about 65,000 files, with 41,050 crashes and 41 to 45 million faults. [These](machines-of-0.10.0/four-questions.txt) are all the calls.
The nodes were started afresh before `bugs`, and again before the first window. So the other first calls had some of the tree's metadata cached.

| question | first, again, s | reads | where the time went |
|---|---|---|---|
| `bugs` | 4.1, 4.1 | 7,400 a call | One node, with 0.6 cores. It took 0.9 s in the larger tree at rest, so the unmerged logs are my guess |
| SQL, a count by kind | 3.5, 4.4 | 5,000 a call | One node, with 0.5 cores. The same guess, since the stored totals answer the rest |
| `counts --kinds crash` | 8.6 | 129,000 | Two reads for each file. 15 of the 24 cores were idle |
| a search of the crashes for a text | 13.4, 15.9 | 122,000 a call | The same, with 18 idle. The second call is no faster |
| the same in SQL | 12.4 | 135,000 | The same, with 16 idle |
| SQL, a count and the greatest depth of all faults and crashes | 14.2 | 147,000, of 4.6 GB | The same, with 13 idle |
| a window over all faults and crashes, 44 million rows | **refused** after 6.9 | | It needs more than the 798 MiB that the node leaves it |
| a window over the crashes and 1 fault in 200, about 260,000 rows | **refused** after 101 | 292,000, of 16 GB | The shared scan ended after 12 s. From then on the asked node worked alone, with 0.9 cores and 1,500 reads a second |
| a window over the crashes and 1 fault in 20,000, about 43,000 rows | **refused** after 104 | 434,000, of 11 GB | The same, with 1.6 cores and 3,200 reads a second. The writers stopped a quarter of the way in |

`bugs`, `counts` and both counts in SQL agree on 41,050 crashes. The search and SQL gave the same 399 ids. The scans take 2 to 4 s for a billion nodes.

**The target for a window is 10 s for a billion nodes, and it is missed.** A window holds its rows on one node, so the benchmark's 10 million faults in a billion nodes would not fit either.
With few rows, the time goes into finding their nearest ancestors. No profile was taken of that part. By reading `nearest.rs`, the asked node first looks up the ends of every stream that has a row, and later climbs from every exit. It shares neither with the others.
The window had a check ready, a search with `preceded_by`, which gave the same ids in a tree of a million nodes. Here there was no answer to check.

**Beside the main job,** with twelve query nodes, the count of all faults and crashes took 10.2 and 12.9 s. In those 21 s the paths' p99 was 2.29 s, against 2.36 s in the run without it, and both had 324 paths a second. Those times are from the query nodes' logs.
One slow machine set both figures, so a small cost would not show. A window was not run beside it.

**What failed.** Some 30 s into that run, one store's machine stopped answering, and never came back. The stores have no replica, so appends and queries waited, and the run gave no report. That also cost a second and third run of the main job, and a window over 2,600 rows.

    run.py --role bench ... -- --shard I/4 --compress --tree big --nodes 3.9G --writer-changes 500 --partitions 28 --load-rate 4.8M --phases load
    run.py --role bench ... -- --shard I/4 --compress --tree big --phases ingest --warmup 5 --seconds 270
    rootline sql big "SELECT id FROM events WHERE kind IN ('fault', 'crash') AND (kind = 'crash' OR body LIKE '%torn write on host 42,%')
        QUALIFY kind = 'crash' AND depth - max(depth) FILTER (WHERE kind = 'fault') OVER path <= 10000"
    run.py --role bench ... -- --shard I/9 --compress --tree big --phases burst-mixed,mixed --warmup 15 --seconds 45

The load had 54 stores of two cores, and 14 ingest, 10 compact and 4 generator machines of four. The main job had 6 ingest, 12 query, 6 compact and 9 generator machines. With the runs below, it all took 184 core-hours.

## Twelve minutes on nine machines

**The question.** Do three 4-core machines of each role hold 1.5M keyed nodes a second for 12 minutes, with a flat lag under 15 s? [The old levels did not](separate-machines.md#every-shape-on-nine-machines), and the present ones have held that rate only for under a minute, since one machine's disk holds no more.

**A further question,** written while `search` was falling behind with the default `--memory` of 4 GiB. The compact machines have idle cores, and run few of the levels' jobs at once. Is their memory the limit? The same machines repeat the run with 12 GiB.

**No run met both targets.** `search` held the rate with 12 GiB, and its lag was flat, but at twice the target. With 4 GiB it fell behind. `relay` took little over half of the rate. No answer was wrong. `beam` and `shuffle` were not run.

    run.py --role bench ... -- --shard I/2 --compress --shape SHAPE --nodes 12M --writer-changes 200 --settle 10 --matching-keys --phases rare --seconds 720

The build was `19b8bf31`, with twelve stores of two cores, and two generators of four. Lags are the compact nodes' own metrics, every 3 s.

| | [`search`, 4 GiB](machines-of-0.10.0/nine-search-4.md) | [`search`, 12 GiB](machines-of-0.10.0/nine-search-12.md) | [`relay`, 4 GiB](machines-of-0.10.0/nine-relay.md) |
|---|---|---|---|
| nodes a second | **1.38M** | 1.50M | **0.85M** |
| the levels' median lag by quarter, s | **22, 100, 148, 136** | **31, 27, 24, 33** | **18, 16**, 14, 15 |
| its worst, and the worst that the benchmark saw | 166, 210 | 89, 87 | 41, 37 |
| the log merges' median lag by quarter, s | 14, 42, 49, 22 | 11, 13, 12, 13 | 10, 9, 7, 8 |
| acknowledgement median, p99, s | 12, 71 | 0.54, 4.6 | 123, 330 |
| appends refused | 59,000 | 825 | 0 |
| paths a second; median, p99 and longest, s | 258; 0.24, 5.9, 122 | 606; 0.13, 2.8, 68 | 1,287; 0.07, 0.77, 31 |
| ingest: computing, sending, disk, stolen, waiting, in % | 29, 23, 0, 21, 27 | 39, 27, 0, 13, 21 | 36, 19, 0, 15, 30 |
| compact | 27, 29, 0, 9, 36 | 33, 28, 0, 7, 33 | 25, 20, 0, 8, 47 |
| query | 41, 19, 0, 32, 8 | 42, 21, 0, 27, 9 | 40, 30, 0, 12, 18 |
| stores | 4, 35, 1, 16, 44 | 4, 34, 2, 14, 47 | 3, 31, 1, 13, 52 |
| the least time for the 720 s, by the cores of ingest and of compact machines | 373, 401 s | 474, 433 s | 397, 324 s |
| a commit, ms | 337 | 320 | 261 |
| a window's median time; a merge job's median and longest, s | 10; 9.6, **155** | 9.1; 10, **136** | 3.1; 5.3, 13 |
| bytes a node that windows read; that the log merges wrote | 100; 71 | 53; 71 | 70; 87 |
| the levels' CPU, µs a node | 1.4 | 1.9 | 2.8 |
| why the slowest paths were slow | One query machine lost 58% to its host, and had 97% of them | The same machine, 57% and 99%. The other two had a p99 of 1.0 s | No machine stood out |

**In `search` this is worse than the old levels,** whose [last run](separate-machines.md#the-last-run) held 1.5M with default settings, a lag of 24 to 27 s and a p99 of 0.53 s. That run had other hosts, so it is no comparison of like with like. In `relay` the old levels took 1.33M, with a lag that grew to 244 s.

- **Busy owners leave their log merges to the compact nodes.** That is by design, and with three owners it was nearly all of them. With 4 GiB those merges lagged by 40 to 60 s, and appends got 429.
- **Memory is probably part of it, but two runs do not prove that.** Hosts also took more from the owners in the first. The compact machines had a third of their cores idle in both.
- **With 4 GiB, windows read twice the bytes.** Another node takes a window over after 14 s, so many may have been done twice. But the windows were nearly as slow with 12 GiB, and this was not traced.
- **A few merge jobs took one to two and a half minutes,** where the median is 10 s. They did so in both runs of `search`, and never in the load of four billion, whose longest took 39 s. I did not trace them.
- **`relay`'s writers wait for each other,** so the slowest commit sets their pace. Its rate fell from 1.03M to 0.75M by quarter, with no refusal and with idle cores in every role. So its flat lag says nothing about the full rate.
- A few paths took 31 to 122 s, in every run. That was not traced either.

The benchmark asks a query node for the lags. In `search` with 4 GiB such a call took up to three minutes, so its own median of 29 s leaves the worst stretch out. A description of the tree also took 38 s once in the load of four billion, from an ingest node.
