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
| windows are cut into shares, and the keeper waits one fill | `chains`: pack lag by quarter, s | 26, 36, 31, 41 | 25, 19, 21, 23 |
| | its merge lag, s | 14 to 19 | 9 to 12 |
| | its longest job, s | 25 | 4 |
| | its CPU in the lowest level, µs a node | 1.3 | 0.95 |
| the same | `hops`, which is not cut: pack lag, s | 29, 34, 36, 45 | 23 to 32 throughout |
| the same | `rerun`: bytes read by the lowest level | 63 | 50 |
| | its pack lag, s | 34, 43, 51, 86 | 28, 35, 48, 70 |
| jobs by cores, with merges first | keyed `search`: merge lag, s | 10, 15, 24, 31 | 11 to 12 |
| | its pack lag, s | 19, 33, 45, 58 | 23 to 31, for 110 s |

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

## Wrong guesses

- Two jobs for each node. The 4-core machines stayed 35 to 43% idle, and on the 2-core one a share beside an upper job took 30 s against 3.
- The sample first counted the trunk above a snapshot once for each branch, and cut 30 MB into 32 shares.
- A keeper that waited only one second past the fill followed logs that their owners were merging. Its clock is the store's to within a second or two.
- I took `hops` for a dense shape. Its stays are 94 nodes, and a merge joins three of them in a block.
