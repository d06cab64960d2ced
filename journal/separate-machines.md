# The final design on separate machines

Five targets cannot be measured on one machine, because the load and the stores alone would take its 32 cores. Each question was written here before its cluster was started.

All machines are virtual and have 4 GiB of memory for each core. Their links are tunnels that use the machines' own cores, about 8 ms for a megabyte sent or received, and their processors differ by up to a factor of two.
The stores are stand-ins with S3's latencies. `scripts/machines/run.py` starts every role.

## The fleet

**The question.** Do about 50 machines carry 1,000 uneven trees, 50,000 writers, 5M nodes a second and 2,000 queriers, with a p99 under 1 s for queries and 0.3 s for acknowledgements? Is the bill at most twice that of one tree?
What does the loss of a third of them cost, and their return? One machine has only carried a tenth of that rate, from 3,000 writers.

The target fixes the cluster: 30 ingest, 12 query and 9 compact machines with 4 cores. Twelve generators with 8 cores and twelve stores with 4 are the fewest that should stay under half busy.

    run.py --role bench ... -- --shard I/12 --compress --phases fleet --trees 1000 --writers 50k --rate 5M --queriers 2000 --tree-life 1800 --warmup 130 --seconds 90

**It collapsed.** The build was `600f7647`, with `--memory 8GiB`. No answer was wrong, and every tree had exactly its acknowledged nodes.

| seconds | nodes/s | queries/s | ingest nodes' reads a second | takeovers a second |
|---|---|---|---|---|
| 60 to 100 | 4.6M | 3,550 | 12,000 | 1 |
| 100 to 140 | 4.0M | 2,600 | 25,000 | 3 |
| 140 to 180 | 2.1M | 770 | 93,000 | 34 |
| 180 to 220 | 0.7M | 590 | 116,000 | 109 |

At 127 s one store lost half of its CPU to its host for 8 s, and twelve owners were suspended as slow. Each takeover of a light tree reads up to two minutes of log, piece by piece. That load got more owners suspended, and so it went on.
My first guess was the light trees' first merges, which fall due at the same time. It was wrong: owners merged no more then than a minute before.

The first generator ran out of its 20,000 files, since the largest tree's 6,500 writers each keep up to three connections. That is the 0.4M that was missing from the start, and it spoils the acknowledgements' p99.
Its count of the bill, $274,000, spans a longer time than the others' $192,000.

Query machines were full from the start. A path only 776 deep took 53 reads of the store, because light trees get their levels late, and a fifth of the reads were hedges.

| with `--batch-interval 1000` | nodes/s | acknowledgement median, p99 | query p99 | writes, reads a second | a month | cores of ingest processes |
|---|---|---|---|---|---|---|
| one tree, `--phases ingest --warmup 30 --seconds 50` | 5.00M | 0.23, 0.41 s | | 1,810, 16,400 | $40,500 | 26 |
| 1,000 trees, `--queriers 48` | 4.99M | 0.20, 0.38 s | 0.28 s | 2,000, 20,700 | $47,400 | 27 |

So the ratio of the bills is 1.17. Compaction's share was still growing in both. Each includes about $1,500 for witnesses in twelve stores. Four batches a second took 49 cores in place of 27, so a batch costs about 0.17 ms.

## Every shape on nine machines

**The question.** Do three 4-core machines of each role keep 1.5M keyed nodes a second for 12 minutes in every shape, with a flat lag under 30 s and a query p99 under 1 s? On one machine the runs were under two minutes long,
since its disk holds no more, and the lags of `scatter` and `shuffle` were still rising.

Each shape needs the nine machines, two generators, and enough stores for its bytes, at 24 GB each.

    run.py --role bench ... -- --shard I/2 --compress --shape SHAPE --nodes 12M --writer-changes 200 --settle 10 --matching-keys --phases rare --seconds 720
    run.py --role bench ... -- --shard I/2 --compress --shape SHAPE --phases mixed --warmup 8 --seconds 20

The build was `600f7647`, with default settings and 6 to 13 stores of two cores. `trickle` cannot offer the rate, and was left out. **Two shapes of 14 meet all three targets,** and `chains` misses by one second at its start.
Cores and dollars are of the second half. Acknowledgements count from when a batch was due.

| shape | nodes/s | lag by quarter, s | acknowledgement median, p99, s | queries/s | idle cores of the busiest ingest, compact machine | bytes a node | a month: ingest, compact, query | mixed p99, s |
|---|---|---|---|---|---|---|---|---|
| `search` | 1.50M | 40, 56, 68, 54 | 0.29, 5.5 | 1,278 | 1.0, 1.3 | 96 | $3,030, $5,880, $16,000 | 10.8 |
| `hubs` | 1.31M | 52, 69, 146, 176 | 2.4, 91 | 1,055 | 1.2, 1.1 | 101 | $3,330, $8,910, $20,600 | 10.5 |
| `comb` | 1.36M | 22, 15, 13, 13 | 1.2, 137 | 2,135 | 1.3, 2.7 | 85 | $3,700, $1,580, $1,300 | 13.0 |
| `old-forks` | 0.97M | 17, 17, 18, 20 | 22, 250 | 2,178 | 0.4, 3.2 | 87 | $17,020, $1,780, $10,400 | 11.3 |
| `backtracking` | 1.50M | 17, 18, 21, 19 | 0.24, 2.3 | 1,892 | 1.3, 1.9 | 101 | $2,380, $3,770, $10,300 | 11.9 |
| `wide` | 1.50M | 16, 15, 13, 14 | 0.31, 4.9 | 2,717 | 1.3, 1.8 | 84 | $2,410, $1,580, $2,000 | 10.6 |
| `sleepers` | 1.50M | 57, 124, 187, 261 | 0.19, 1.3 | 762 | 1.2, 0.1 | 122 | $3,830, $8,410, $20,600 | 17.7 |
| `chains` | 1.50M | 31, 26, 21, 21 | 0.17, 2.3 | 1,297 | 1.3, 2.0 | 146 | $2,500, $2,120, $14,600 | 10.8 |
| `hops` | 1.50M | 54, 83, 100, 121 | 1.6, 12 | 394 | 1.4, 0.2 | 158 | $3,170, $7,370, $25,100 | 10.6 |
| `islands` | 1.50M | 51, 90, 141, 204 | 0.17, 2.0 | 524 | 1.2, 0.1 | 150 | $3,130, $6,490, $25,500 | 10.9 |
| `scatter` | 1.50M | 82, 158, 210, 212 | 0.16, 3.0 | 554 | 1.1, 0.1 | 128 | $2,360, $3,230, $30,800 | 11.5 |
| `relay` | 1.33M | 64, 139, 177, 244 | 49, 91 | 166 | 0.7, 0.2 | 144 | $2,960, $5,970, $30,700 | 12.1 |
| `rerun` | 1.50M | 37, 68, 89, 82 | 0.16, 0.6 | 928 | 1.2, 0.1 | 147 | $2,490, $7,530, $18,000 | 10.5 |
| `shuffle` | 1.32M | 92, 178, 253, 338 | 50, 104 | 260 | 0.7, 0.1 | 139 | $2,740, $5,360, $30,100 | 12.4 |

- **Seven shapes fill the compact machines.** Of their 12 cores, the processes got 7.6, the tunnels 2.6 and the hosts 1.2. Paths then read the blocks that the levels lack, which fills the query machines too.
- **In `search` and `hubs` the merges were late,** by up to 47 and 82 s, and appends got 429. The compact machines had over a core idle, but took in 160 to 180 MB/s each, and the busiest stores were nearly full.
- **`old-forks`** held the rate for three minutes and fell to 0.69M. By then 12,000 parents a second came from the store.
- **`comb`** has one spine that passes from writer to writer, so any delay adds up. One of its generators had 0.2 cores idle. I did not prove that this was the cause.
- **The mix** moved 0.74 GB/s in `search`, from three query machines that were over half idle to two generators. At that rate 200 replies of 9 MB take 2.4 s on average. It says little about a real network.

## Thirty billion nodes

**The question.** Does one tree take 15M nodes a second with a flat lag until it has 30 billion, and is the main job on it then within twice a small tree's p99, warm and cold?
[A trial](ten-times-the-rate.md) held the rate for 92 s on 30 ingest machines. The tree's 2.7 TB set the number of stores.

With keys, the run would leave too little of the budget for the fleet's faults. So only one node in 10,007 has a key, and 66 stores should hold the 1.2 TB.

    run.py --role bench ... -- --shard I/14 --compress --tree big --keys false --nodes 28.6G --writer-changes 500 --partitions 60 --load-rate 15M --phases load
    run.py --role bench ... -- --shard I/14 --compress --tree big --phases burst-mixed,mixed --warmup 15 --seconds 20

The build was `d29df9fe`, with `--memory 8GiB`, on 30 ingest, 10 query and 20 compact machines. **It took 30.16 billion nodes at 14.95M a second,** with 7 retries, and the tree's count was exact. The tree was not verified.
The levels' lag by quarter was 25, 15, 16 and 25 s. Ingest processes used 17 cores, or 1.15 µs a node, and compact processes 11. An ingest node's memory rose to 3.5 GB. A node takes 36 bytes.
The machines were three quarters idle in the first minutes, so I had sized them too large for a tree without keys. A path changes writer 500 times here, and 4,000 times by default.

The small tree had 20 million nodes and the same depth, and was loaded beside the large one. The query nodes were restarted before each burst.

| | median, p99, s | rounds: median, p99 | reads | queries/s |
|---|---|---|---|---|
| large, cold | 0.91, 1.50 | 11, 14 | 100 | |
| small, cold | 0.42, 0.73 | 6, 8 | 38 | |
| large, warm | 0.11, 0.62 | 1, 6 | 14 | 1,393 |
| small, warm | 0.06, 0.47 | 0, 3 | 3.5 | 2,009 |

The cold ratio of 2.05 just misses, and follows the rounds. The small tree's lag rose to 38 s in its 35 s of appends.

## Power loss and partitions

**The question.** Do the promises hold when the stores' and all nodes' machines lose power, and under real partitions? One machine can drop neither unsynced writes nor packets. Twelve small machines are enough.

They held on `d29df9fe`, through 19 faults in 200 s. The checker found nothing wrong in 92,089 calls, and all 363 trees were sound.

## The last run

**The questions.** With the fixes for the collapse, does the fleet hold beside 2,000 queriers, and what do the loss and the return of a third cost? The first run never came to that. It takes the same machines.
Beside it, does `search` now keep its lag on nine machines, and are four ingest, four query and eight compact machines enough for `islands` and `shuffle`? Without that, the sizing would be a guess.

The build was `e684e5b5`. Beside these runs, the check with power loss held again, with 94,678 calls and 368 sound trees.

| shape | ingest, query, compact | nodes/s | lag by quarter, s | acknowledgement median, p99, s | query p99, s |
|---|---|---|---|---|---|
| `search` | 3, 3, 3 | 1.50M | 24, 27, 26, 27 | 0.20, 1.3 | 0.53 |
| `islands` | 4, 4, 8 | 1.50M | 16, 20, 19, 24 | 0.17, 0.46 | 0.53 |
| `shuffle` | 4, 4, 8 | **1.23M** | **34, 37, 75, 106** | 39, 130 | **1.4** |

`shuffle` had idle cores in every role. Its hosts took up to four of the stores' 28 cores, and its writers wait for one another. I did not find its limit.

**The fleet held once, and collapsed twice.** Before the second and the third start, all its processes were killed and the stores' folders were deleted.

| start | batches a second, queriers | what happened |
|---|---|---|
| 1 | 1, 2,000 | 4.98M nodes/s with no retry, for $50,500 a month. The p99 was 0.77 s for acknowledgements, and 1.54 s for 4,870 queries a second. Query machines had half a core idle, at 17 reads a path. The largest tree's lag rose to 195 s |
| 2 | 1, 200 | Hundreds of takeovers a second from the start. The trees took a minute to create. Appends peaked at 1.25M, and stayed under 65,000 a second from 100 s on, while ingest nodes made 120,000 to 190,000 reads a second. At 366 s the generators gave up, with batches unsaved for 300 s |
| 3 | 4, 2,000 | The same slow first minute, then 3.1 to 4.6M until 150 s. From 180 s on it took 110,000 a second or less, with about 100,000 reads. It had not finished at 283 s |

A third of the nodes were cut off from 150 to 190 s of the second start. It had collapsed long before, so **the cost of losing a third was not measured.** Neither collapsed run came to its final count of nodes.

The trigger is not traced. The stores' disks may have been slow after the deletion of their files, and hosts took up to half of some ingest machines. In the second start, owners gave up partitions 19,000 times, saying that these had changed hands or that the store did not answer.
Whatever began it, the cluster did not recover while the load lasted. So the fix in the failure detector did not remove the storm. Takeovers that fail still add load, and nothing bounds that.

## One run of 0.9.0

The build was `f67a216a`, on 30 ingest, 6 query and 9 compact machines with four cores each. The load was 1,000 trees, 50,000 writers and 5M nodes/s, with 480 queriers. A third of each role was cut off from 168 to 208 s.

It held the rate for 110 s. Then some writers fell behind for good, before any fault, while hosts took up to half of single machines. The cut cost about 540 takeovers, and was survived.
The return was not: over 5,000 takeovers followed, and they had not ended when the load did, 110 s later. Over the last 190 s it took 2.68M nodes/s, with a third of the ingest cores idle. No answer was wrong.
