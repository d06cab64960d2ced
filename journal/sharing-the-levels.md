# Sharing the levels among uneven machines

## The problem

Three compact machines with 4, 4 and 2 cores were to keep the levels 20 s behind 1.5M nodes/s. They were 36 to 40 s behind in `chains`, and fell back for good in `rerun`, while half idle.
In a short load into one partition, one node of four built nine tenths of the bytes.

All runs here are on separate machines, with three 4-core ingest nodes, six stores and no queriers. Each is one run of 130 to 280 s. Some hosts took time from their machines, which is said where it passed 10%.

A log of each job's size and time showed three causes.

1. **Work comes in waves, and a wave was one job.** A dense chain has an anchor every 16,384 nodes, and chains that start together mark them together. A window was cut only by its count of marks,
   so 11 million nodes went to one node, for 12 s on four cores and 25 s on two.
2. **Half of the lag was the log's.** The merge lag peaked at 14 to 19 s, where filling and merging take 7. A keeper waited 1.5 fills and 2 s for the owner, and did so again after every merge that
   another compact node had made for it.
3. **A node's load was its count of jobs.** The 2-core machine took as much as the others, at a third of their speed, and the lag is that of the oldest job.

## What changed

| change | shape | before | after |
|---|---|---|---|
| windows are cut into shares, and the keeper waits one fill | `chains`: pack lag by quarter, s | 26, 36, 31, 41 | at most 25 |
| | its merge lag, s | 14 to 19 | at most 12 |
| | its longest job, s | 25 | 4 |
| | its CPU in the lowest level, µs a node | 1.3 | 0.95 |
| the same | `hops`, which is not cut: pack lag, s | 29, 34, 36, 45 | at most 32 |
| the same | `rerun`: bytes read by the lowest level | 63 | 50 |
| | its pack lag, s | 34, 43, 51, 86 | 28, 35, 48, 70 |
| jobs by cores, with merges first | keyed `search`: merge lag, s | 10, 15, 24, 31 | at most 12 |
| | its pack lag, s | 19, 33, 45, 58 | at most 31, in 110 s |

The first two changes were measured together. The merge lag is the second's alone, and the longest job the first's.

### When to cut

A mark does not say how much work it is, so the window's job looks up a sample of 64. The sample also shows whether a cut is free.

| paths | k shares by id read | so |
|---|---|---|
| dense, or each in one stream | what the whole would | they are cut, and the window may grow as long as it likes |
| through one another's blocks | k times as much | they stay whole, and windows take turns |

| option | why not |
|---|---|
| Shares by partition, with no lists | One partition could not be shared, and the manifest does not show a run's work |
| A length in each mark | It changes ingest and the format, and still does not say who shares blocks |
| Finding all the stretches first | The shares would do it again, which in `rerun` is a pass over all heads |
| Shares of a fixed size | 24 nodes would swap the manifest 20 times a second. They grow with the members instead |

Shares leave lists side by side, and the level above took each for another window's gain. They now count as one, by the window's time.

### Who takes what

A member takes a job for each core that its partitions' large jobs leave, and an upper job counts as two. If nobody builds the lowest level, anyone may. Merges are offered by the same measure.
An offer now wakes the member, which with eight of them had slept for up to 6 s. That replaced the rule by which the last builder gave way.

### The upper levels

In `rerun` they made a request for each copy that they joined, and ran far too often.

- Half of all spans are in the snapshot's cell, and a cell was ordered by depth. Lineages keep to their streams and not to their depths, so each part of a job took a few copies from every file.
  Files and parts are now ordered by cell and id.
- A tree counted as finished 3.5 s after its last run. With one partition a run takes 5 s to fill, so every window got an upper job of its own. It now waits for the fill as well.

| `rerun` on one machine, one partition at its real rate, 300 s | read | written | µs | requests a million |
|---|---|---|---|---|
| before both | 77 | 15 | 0.84 | 2,090 |
| after both | 42 | 11 | 0.52 | 1,040 |

The second row also has the lowest level's joined stretches, which came in between. On separate machines it was 41 bytes and 1,570 requests.

What remains is in the nature of pulling: which spans level 10 will want is decided by nodes that come later, so it wants a random fifth of each file, three times over. None of these was built:

| option | on paper | why not |
|---|---|---|
| No copies in level 10 | saves it all | A slow lineage's query would read 170 to 250 copies below its last node of level 14, not 30 |
| None for a lineage's first 32 spans | a fifth of the bytes, and as many requests | Rows must carry a count, and young paths read more |
| Jobs a third as often | 40% fewer bytes | About 5 more reads for a fresh leaf |
| Joining by time, so that each file is read once | 40 read and 40 written | It copies the lineages that die too, and every row must be replaced |

### Freed memory

Clearing pages was 12% of a builder's profile, since jobs free and take hundreds of MiB every few seconds. With the allocator keeping them for 10 s, a compact node took 1.57 µs a node in place of 1.79,
side by side in `rerun`. Its peak went from 1.34 to 1.37 GB.

## Where it ended

With all of this, and the cheaper [merge](ingest-cpu.md) and lowest level of the same release:

| shape | seconds | merge lag, s | pack lag by quarter, s |
|---|---|---|---|
| `rerun` | 330 | 8 to 11 | 23, 27, 27, 27 |
| `chains`, keyed | 150 | 2 to 7 | at most 19 |
| `search`, after two minutes with its compact nodes frozen | 60 | 4 to 7 | 11 to 17 |

The two minutes drained in 48 s, beside the full rate of appends. At that pace fifteen would take six, which was not run. `hops`, `shuffle` and keyed `islands` were not run again either.

Of the 27 s in `rerun`, about 5 are a run's fill, 2 its merge, and the rest the window's width and its shares. Its mean is about 20 s, so the most misses the target.

[Scale](scale-to-0.7.0.md#from-one-compact-node-to-eight) has the rate from one node to eight. A backlog measures that more cheaply than a steady load: it is written once, and deleting the levels' manifest offers it again.
The odd counts there are an accident. The script restarted one node for every count, until it was suspended as a restart loop.

## Wrong guesses

- Two jobs for each node. The 4-core machines stayed 35 to 43% idle, and on the 2-core one a share beside an upper job took 30 s against 3.
- The sample first counted the trunk above a snapshot once for each branch, and cut 30 MB into 32 shares.
- Shares were first sized by their bytes, so six million nodes with no events stayed one job. A node now counts as 100 bytes more.
- A keeper that waited only one second past the fill followed logs that their owners were merging. Its clock is the store's to within a second or two.
- I took `hops` for a dense shape. Its stays are 94 nodes, and a merge joins three of them in a block.
