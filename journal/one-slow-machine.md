# The main job beside one slow machine

Each question was written here before its cluster was started. The machines are those of [the earlier runs](machines-of-0.10.0.md): virtual, on shared hosts, with tunnelled links and stand-in stores. The benchmark checked every path, and none was wrong. No tree was verified.
Builds had no link-time optimisation and no SQL, except that of 0.10.0, which had both. All runs together took 730 core-hours.

## Nine machines

**The question.** Three 4-core machines of each role take 1.5M keyed nodes a second beside 200 queriers, and one of each role loses a third of its cores. What do 0.10.0 and the memory fixes since then do there, and what does each change to the coordination gain?
One machine cannot say: it has 32 cores for the 68 that this takes, and its links and stores never use a slow node's cores.

**Descriptions, paths and the levels no longer wait for the slow machine. Acknowledgements still miss their target by far, and `relay` has not gained.**

    take_cores.py 33      # on one machine of each role
    run.py --role bench ... -- --shard I/4 --compress --nodes 12M --writer-changes 100 --settle 10 --matching-keys --phases rare --seconds 60

There were twelve stores of two cores, four generators of four, and default settings. The first two columns ran in turn, with the new build's benchmark for both. All three ran while the large tree was being loaded on machines of the same pool.

| | 0.10.0, 60 s | 38acac47, 60 s | 38acac47, [12 minutes](one-slow-machine/nine-12-minutes.md) | target |
|---|---|---|---|---|
| million nodes a second | 1.38, 1.40, 1.48 | 1.49, 1.49, 1.46 | 1.495 | 1.5 |
| refusals | 6,524, 2,473, 2,688 | 0, 0, 0 | **311** | 0 |
| acknowledgement p99, s | 7.8, 7.5, 5.8 | **2.0, 3.2, 5.6** | **11.8** | 1 |
| the same, from when it was sent | 2.5, 1.9, 1.5 | 1.1, 1.2, 1.4 | 1.3 | |
| longest path, s | 4.2, 9.1, 3.5 | 1.9, 2.0, 2.2 | **5.2** | 5 |
| longest description, s | 6.3, 7.0, 4.9 | 1.2, 1.6, 1.1 | 2.0 | 2 |
| the levels' median lag, s | 14, 16, 14 | 12, 13, 11 | 14 | |
| its worst | 22, 26, 23 | **24, 21, 25** | **30, 25, 25, 22** by quarter | under 20 |
| path p99, s | 0.73, 0.62, 0.61 | 0.64, 0.67, 0.63 | 1.14 | |
| `relay` with no slow machine, 45 s, million nodes a second | 1.26, 1.36 | **1.25, 1.14** | | 1.5 |

A description's time is the longest gap between two of the benchmark's, less the 2 s that it waits.

### Step by step

These are single runs of 90 to 150 s. The changes landed together, so only their own entries say what each gains by itself.

| build | acknowledgement median, p99, s | longest path, description, s | the levels' median, worst lag, s | the merges' worst lag, s | refusals |
|---|---|---|---|---|---|
| [0.10.0](one-slow-machine/nine-0.10.0.md) | 2.3, 9.7 | 27, 11 | 15, 26 | 11 | 2,575 |
| [f34497fd](one-slow-machine/nine-f34497fd.md), the memory fixes | 2.3, 5.4 | 6.6, 13 | 18, 43 | 25 | 1,701 |
| that, [with no relief](one-slow-machine/nine-no-relief.md), and a store that lost half its CPU | 2.2, 4.9 | 3.2, 10 | 15, 56 | 22 | 0 |
| with [proofs](proofs-as-of-the-call.md), [the levels' races](slow-compact-nodes.md), [relief in proportion](relief-in-proportion.md) and [the clients' choice](slow-query-nodes.md) | 0.83, 3.0 | 1.3, 1.1 | 13, 20 | 11 | 1,025 |
| the same again, with four generators where there were two | 0.32, 1.9 | 1.4, 1.0 | 13, 18 | 9 | 0 |
| the same with 18 partitions where there were 9, twice | 0.35, 2.0; 0.74, 5.9 | 1.3, 0.9; 3.2, 1.1 | 14, 21 | 13 | 0 |
| with [several merges](several-merges-of-one-log.md) and [shorter commits](shorter-commits.md) too | 0.72, 2.5 | 1.7, 1.4 | 14, 28 | 10 | 0 |

Relief was neither the cause nor a cure. Without it the slow owner committed in 610 ms, against its peers' 210. With it, that owner kept 49,000 nodes a second, and an heir got 786,000 and committed in 455 ms.

I guessed that ninths are too coarse, and 18 partitions did not bear that out. A run with 24 was spoiled by a generator that lost 60% to its host.

### What stands in the way

1. **The owners have no slack.** In the long run the ingest machines computed for 32% of the time, sent for 40%, and were idle for 25%. Of the sending, 11 points are the program that took the cores. So 1.5M nodes take 4.9 µs each, and the cores would allow 2.1M.
   An append's own median was 0.54 s, and a parent in `search` is 0.64 s old. So a debt is paid off at 2 to 4% of the rate. One of 11 s arose from 240 to 300 s, and was still there at 540 s. **That is the p99.**
   `perf` on an owner is flat. Of 66% busy, 40 points were its own code, 9 its kernel and 16 the tunnel. The allocator took 7% of the busy time, and a search of the log's pieces, since mended, 4%.
2. **Each move adds a second or two of debt, and the balancer never comes to rest.** The long run had 18 takeovers. One healthy owner's writes took 196 ms against 122, for an untraced reason, so the slow owner ended up with the most load. The stores' disks also had 926 slow calls.
3. **`relay` needs more cores than three owners have.** It costs 6.9 µs a node there, and they were 18% idle at 1.17M. Sending slots twice makes that worse: with it 1.08, 1.20 and 1.17M, and without it 1.13, 1.24 and 1.25M. The first two pairs ran in turn, and the builds also differ in their merges.
   The owners then sent 147 MB/s each. Their rule for room, a first copy in under 80 ms, does not notice full cores. **Try the machine's idle time in its place.**
4. **The lag's worst is a sum.** The log's merge takes up to 11 to 15 s, a window 4 s and at worst 19, and a race begins after 7 s.
5. **Paths get dearer for minutes,** in 0.10.0 too: 2,000 a second at first, 600 after two minutes and 440 after twelve. [The caches no longer hold the newest cells](popular-paths.md). A short run hides that.

## The brief's tree

**The question.** With the memory fixes and these changes, does the tree of 30 billion keyed nodes still load, where does the main job's time go there, and what does it do when a third of the nodes is killed at the peak?
The tree takes 3 TB, so this needs the 150 stores of [the last such run](machines-of-0.10.0.md#the-briefs-tree). The load's first billion nodes are its trial: it is ended there if it falls behind.

**It loaded only because I deleted garbage by hand. The main job keeps the brief's 5 s at the 99th percentile, also with a third killed. Paths are no faster than before these changes, and miss their targets.**

The machines and commands were those of that run, with one owner fewer in the load. The load had ac7b3db6 and `--memory 8GiB`. The main job had 38acac47 and the default 4 GiB.

| phase | took | the limit | half, 90%, last machine | typical request, slowest 1% | computing, sending, disk, stolen, waiting, in % | waiting for | why the last were last |
|---|---|---|---|---|---|---|---|
| [load](one-slow-machine/large-load.md) of 30.16 billion nodes | 2,555 s, where its pace asked for 2,330; the levels 131 s more | 1,620 s on the compact machines' cores | ingest 2,554, 2,555, 2,556 s; compact 2,655, 2,658, 2,658 s, as far as they were followed | a commit 318 ms on average | ingest 13, 20, 0, 5, 62; compact 34, 30, 0, 8, 29; stores 3, 28, 1, 6, 62 | the pace, and [probably one store](#one-slow-store) | Ingest has no tail. The levels' lag rose for 130 s at rest, while no window was claimed. That was not traced |
| [appends](one-slow-machine/large-main.md) | 1.50M of 1.5M nodes/s | 0.04 s, and 0.2 s for the slowest 1%; 2.8M nodes/s by the cores | | 0.23 s; **1.27 s**, and 0.37 s in another run | ingest 26, 28, 0, 4, 43 | A commit's 205 ms: 44 for its slot, 4 encoding, 86 the write, 8 earlier slots, 51 the look, 14 the record | The first quarter had 1.8 s, and the last two 0.37. The slowest owner lost 21% to its host, and ended with less load |
| queries, warm | 267 a second, so 0.75 s on average | 0.29 s by the links, and 0.55 s by the cores at today's work | | 0.70 s; **2.1 s** | query 35, 38, 0, 7, 19 | The first byte takes 0.32 s and four rounds. The generators were 23% idle | More bytes: 14 MB against 9, and 13 MB from the store against 4. No machine stood out |
| queries, cold: 200 at once | 3.6 s | 0.53 s by the links, 1.8 s by the cores | 2.9, 3.4, 3.6 s | 2.3 s; **3.4 s** | query, up to the 90%: 22, 31, 0, 8, 39 | 13 rounds, with 520 reads and 20 MB for each path on average | The machines had like shares and like hosts. The slowest paths had 14 rounds and 28 MB |

The shares are counted [as before](where-the-time-goes.md#how-it-was-counted).

| the same tree, one run each | queries a second | warm p99, s | cold p99, s | a warm path's reads | acknowledgement p99, s | the levels' median lag, s |
|---|---|---|---|---|---|---|
| 38acac47 | 267 | 2.1 | 3.4, and 3.0 before the kill | 107 | 1.27 | 19 |
| that, with 8 GiB for query nodes | 284 | 2.2 | 2.8 | 70 | 0.37 | 17 |
| f34497fd, from before these changes | 282 | 2.0 | 3.5 | 100 | 0.50 | 23 |
| *0.10.0's run, on other hosts and another load* | *375 to 432* | *1.2 to 2.4* | *2.6 to 3.0* | *42* | *0.44 to 0.89* | *18 to 21* |

So today's changes neither gain nor cost here. **Whether the memory fixes, this load's lagging levels or the hosts explain the last row is not known.** 0.10.0 cannot open this tree.

### A third killed at the peak

Two of six owners, four of twelve query nodes and two of six compact nodes were killed together, 42 s into [a run of 135 s](one-slow-machine/large-killed.md). They returned 40 s later.

| | measured | target |
|---|---|---|
| nodes a second, over the run | 1.50M | 1.5M |
| an append's longest wait at the kill; at the return | **6.6**; 3.3 s | 5 s |
| time until the debt was paid | 20 s | |
| path p99 over the run; the worst five seconds; the longest path | 3.1; 4.9; 7.7 s | 5 s for the p99 |

The heirs took 26 partitions over in five seconds, and read 1,700 parents a second from the store. What else the 6.6 s consist of was not traced.

### What stands in the way

1. **A path's reads.** A cold one makes 350 in the median, and a warm one 70 to 107 on average. [Two cures gained nothing](reads-of-a-large-tree.md) in the scaled tree. The query machines receive 4.7 MB for each warm path.
2. **Cores.** The query machines are 73% busy, and a path takes 131 ms of them: 63 computing and 68 sending. The limit of 0.27 s needs half of that.

### One slow store

One of the 150 stores had no idle time when I looked, after six and after eleven minutes, and it was the slowest to answer later too. It held the roster and two partitions' manifests, and its host took a quarter of its cores. The log's merges then lagged by 37 s in the median and 124 s at worst, and the whole load often stood still for 10 to 15 s.
I infer that those partitions reached their limit of unmerged bytes. Their merges were not traced. Nodes that wait for their turn now read the manifest four times a second, so **falling behind may add work at exactly that store.** 0.10.0's load had no such store, and cannot say.

The same load showed that [the levels' collector deleted nothing](bugs/slow-collector-deleted-nothing.md) once it was behind. From 21 billion nodes on, a script of mine deleted the level files that the manifest neither named nor had claims for: 1.5 TB in its first three passes. Without it the stores would have filled. The fix came after these runs.
