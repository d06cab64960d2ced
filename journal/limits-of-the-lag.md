# What limits the levels' lag

## The problem

The lag should be flat and under 30 s. After [the last redesign](one-claim.md) it reached 37 s in `search` at 15M nodes/s on 15 compact machines. At 1.5M nodes/s on three it reached 37 s in `shuffle` and 32 s in `scatter`.
The cores were partly idle in all three, so I expected one cause in the scheduling. Each of them has another.

## `search` on many machines: one hot file

In the calm part of [that run](ten-times-the-rate.md), compact nodes were throttled 30 to 1,400 times a second. The refusals came in bursts about 10 s apart, each at one or two of the 64 stores, and at others the next time.
In the worst burst, a store refused 11,951 of 17,094 reads in 3 s. That fits the limit of 1,000 reads a second for one object, with a new object for each window.

A share looks its spans up before it builds them. Shares go by id and rows by cell, so each node comes to need most pages of the newest files of rows. A file has 512 pages, and 15 nodes need up to 7,680 reads of it, or nearly 8 s.
More machines make that worse. A refusal also slows all of the node's other reads for that tree's levels. The metrics do not name keys, so this is an inference.

| option | verdict |
|---|---|
| Smaller files | They also set the tiers, and what a cold query reads |
| Each lookup joins its own pages into long reads | 120 shares would each read most of the file |
| **Jobs read recent files in groups of 32 pages, and cache those** | Chosen. A node makes 16 reads of a file in place of 512, which a unit test shows. Queries still read single pages |

## What grows in 35 minutes at that rate

These are estimates from that run's costs and from the code.

| | growth |
|---|---|
| manifests, lists and garbage | Each is bounded |
| the levels' tables | About 57M rows, whose merges take a third of a core. Their filters take 85 MB |
| the higher levels | 3 to 4 cores and 15,000 small reads a second, in bursts. A job's size is bounded |
| the archives' rows of keys | One more pass for each eightfold age: at 20 s, 160 s and 22 minutes. Each takes 3.5 cores and moves 0.7 GB/s |

All partitions reach a tier together. At 22 minutes, about 4,000 CPU-seconds of merges would have begun at once, at a higher priority than the levels. A merge that takes several jobs now waits for one of a few turns,
a quarter as many as the node has cores, unless its table is getting crowded. Its gain was not measured by itself.

## `shuffle` and `scatter`: the cores

`scale-levels SHAPE 3 4 1.5M SECONDS` with keys, on an idle machine with 32 AMD EPYC cores. Each row is one run of 92 or 100 s, with the two changes above.

| shape | a second window may begin after | most lag by quarter, s | compact cores in use by quarter | the last windows took |
|---|---|---|---|---|
| `shuffle` | 14 s, as it is | 11, 18, 30, 38 | 16, 61, 69, 75% | 14 to 17 s |
| `shuffle` | 7 s | 13, 19, 35, 39 | 16, 58, 75, 82% | 17 to 20 s |
| `scatter` | 7 s | 11, 8, 26, 31 | 2, 7, 70, 35% | 16 and 19 s |

**Overlapping windows fill the cores and gain nothing.** The time goes into reading the same blocks again: 371 bytes for a node in place of 333. In that run the appends also fell to 1.45M nodes/s. So the rule stays.

**`shuffle` needs about 6 µs of a compact node for each node, or nine cores,** before level 10 has begun. A lineage takes 27 s to gain a stretch, so each window reads at least that much of the log however short it is.
The lag is about 5 s for the log's merge, a window's length, and its job. For 30 s, both must be 12 s, which takes about all twelve cores. No part of the profile is over a tenth but zstd. Parcels without compression would save about 12% by
my estimate, and move 150 bytes more for each node. On the separate machines that costs more CPU than it saves.

**`scatter` marks all its lineages within a few seconds.** The first wave had 4.2M spans and took 226 CPU-seconds, so twelve cores need 19 s for it, after the 11 s that any run waits. The cores look idle only because a quarter of the run is longer than the wave.
Later waves should be three times as large, since they have whole stretches of 64 nodes. By that estimate, 30 s would take about 30 cores that idle between the waves. Anchors at uneven distances would spread the waves. That changes what ingest nodes store, and was not built.

## Twelve minutes on separate machines

These runs had keys, 1.5M nodes/s and three compact machines with four cores each, and neither of the two changes above. The figures are cores, on average over the second half of one run. The rest of the twelve were taken by the hosts.

| shape | most lag by quarter, s | merges and archives | level 8 | levels 10 and 14 | outside the process, mostly the network's tunnel | idle |
|---|---|---|---|---|---|---|
| `backtracking` | 17, 17, 20, 18 | 1.8 | 0.8 | 0.7 | 1.8 | 6.1 |
| `chains` | 30, 26, 20, 20 | 1.2 | 2.5 | 0.1 | 1.3 | 6.0 |
| `search` | 39, 56, 68, 54 | 2.0 | 1.7 | 0.4 | 2.7 | **3.9** |
| `hubs` | 51, 68, 146, 175 | 1.5 | 2.5 | 0.2 | 2.7 | **3.4** |
| `rerun` | 37, 67, 88, 81 | 1.9 | 2.7 | 1.9 | 2.6 | 0.6 |
| `hops` | 53, 83, 99, 121 | 1.4 | 3.0 | 2.4 | 2.6 | 0.7 |
| `islands` | 50, 90, 141, 204 | 1.9 | 2.9 | 1.9 | 2.6 | 0.3 |
| `scatter` | 81, 157, 210, 211 | 2.9 | 4.0 | 0.1 | 2.6 | 0.3 |
| `relay` | 64, 138, 176, 243 | 1.5 | 4.6 | 0.7 | 2.7 | 0.5 |
| `sleepers` | 57, 124, 187, 261 | 1.8 | 3.2 | 1.2 | 3.0 | 0.5 |
| `shuffle` | 91, 177, 253, 338 | 3.1 | 3.4 | 0.4 | 2.6 | 0.3 |

In the last seven the machines are full, and the levels get only four or five of the twelve cores. They need more machines. How many was not measured.

**`search` and `hubs` miss the target with idle cores, and I have not found their limit.** In a sample of its log, the windows of `search` took an exchange. They came every 5 s, three at once, and each took 9 to 12 s to write 45 MB.
Level 8 read 195 bytes for each node, against about 100 at ten times the rate. So I would first look at why a third window began so soon, and at whether the exchange pays there.

## Wrong guesses

- That the longer wait for a second window had cost `shuffle` some seconds.
- That `scatter` at 47% had cores to spare.
