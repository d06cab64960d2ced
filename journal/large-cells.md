# Cells that are too large

Since 0.10.0 such cells are [written in parts](cells-in-parts.md), and no longer make runs final.

**A rebuilt tree of 0.9.0 with 12 million nodes takes 4 to 7 cold rounds again, also where [a merge is due](#a-merge-that-is-due), and eight compact nodes build a backlog 4.4 times as fast as one.** Both faults came from large cells.
No remedy divides such a cell, so [some costs remain](#what-remains).

## A backlog that more nodes did not build sooner

`more_compact_nodes_build_a_backlog_sooner…` failed. Its tree has 256 lineages from the root and is a single cell. The trace shows 16 windows, and then the merge at rest: 63 jobs with
nothing to do, and one of 36 s. The stand-ins take a job over after 14 s, so that one probably began three times.

The merge at rest is optional. It is now left out if the largest cell has over 32 MiB, or over 16 jobs' worth of bytes.

| simulated seconds | 1 node | 2 | 4 | 8 |
|---|---|---|---|---|
| before | 176 | 84 | 82 | 78 |
| after | 52 | 29 | 18 | 12 |

**The time is saved by not merging, and the merge is no more parallel than it was.** In production only the 32 MiB can apply. The 16 jobs matter where jobs are tiny, and that number was picked to lie between two
stories: the backlog's cell has about 50, and that of `the_last_windows_of_a_tree_at_rest…` up to 8. Bounds of one job and of half the merge both failed the second. No story was changed.

## A rebuilt tree of 0.9.0

The method is that of [from-spans-to-runs.md](from-spans-to-runs.md#method): single runs of test builds, on nodes with 2 GiB. Figures are medians of three paths, on a node that has just started / one that is running.
The tree was converted, and not restored from a backup. The first two rows of each shape are from that page.

| | cold rounds | cold reads | warm reads |
|---|---|---|---|
| `relay`, 0.9.0 | 7 / 4 | 172 / 88 | 18 |
| rebuilt, as windows | 28 / 25 | 221 / 120 | 26 |
| rebuilt, and merged at rest | **46 / 39** | **5,890 / 5,770** | 4,080 |
| with both changes | 7 / 4 | 184 / 76 | 35 |
| `search`, 0.9.0 | 7 / 3 | 130 / 64 | 2.7 |
| rebuilt, as windows | 25 / 22 | 306 / 221 | 0.7 |
| with both changes | 7 / 3 | 384 / 275 | 0.4 |

There were two causes.

1. **Routes were read a page at a time.** A climb read a cell's routes in a file whole only up to 512 KiB, and otherwise took a round whenever the path changed run. The bound is now 8 MiB. A large cell is
   shared by many paths, so they share that read too. This is the difference between "as windows" and "with both changes", since neither was merged. But those were different builds, and a run of the old bound on the very same files failed to start.
   What the new bound costs a live tree with giant cells, such as `beam`, was not measured.
2. **The merge at rest thinned the roots' cell.** The schedule calls a cell giant at 3 million nodes, but a job does so as soon as it could not hold it: at about 40 MB on such a node. The run kept 9.9 of 12.0 million nodes,
   and 192,000 in that cell, although all its lineages last. Queries read the rest from blocks. The bound of 32 MiB avoids that.

## A merge that is due

The same tree of `relay` has such a merge if its nodes have 1 GiB, since its windows are then smaller. These are single runs of `MEMORY=1GiB measure … relay FOLDER converted`, at a load of 50 to 95.
The first is a release build and the second a test build, so only the counts compare.

| | cold rounds | cold reads | warm reads | bytes that merges read | that they wrote |
|---|---|---|---|---|---|
| before | 35 / 31 | 4,390 / 4,200 | 2,870 | 325 MB | 402 MB |
| after | 7 / 4 | 169 / 108 | 83 | 34 MB | 0 |

`search` has no merge even with 1 GiB. One run of it took 7 / 3 rounds and 398 / 371 reads. A new tree of `beam` with 30 million nodes took 8 / 5 rounds before and after, and was merged in both runs.
But its largest cell had only 27,000 nodes, so a giant of dead ends has met the new sweep only in tests with tiny sizes.

The sweep had three faults. They were mended together, and `cells/tests/cells/costs.rs` has tests for the first two. The third was read from the code.

| fault | now |
|---|---|
| It took every giant for dead ends, and kept what its sample and its memory allowed | It counts the long branches that the sample finds. With over one for eight samples, some are probably missed. Then, or if the paths do not fit, it gives up, and the runs become final |
| It lost a path whose parent was in a later run than its child | It first surveys only ids, and keeps a table of the last runs' stays, at 24 bytes each. Then it reads the chosen pages again |
| It sampled only the newest run, which may be the ragged end of the one before | The sample goes back to a run of at least half the mean size |

The giant's job is first in its merge, so little other work is lost when it gives up.

| option | why not |
|---|---|
| Smaller cells for blocks with no labels | It changes the spine and every climb. Nor would it help a labelled crowd that grows too slowly to be split |
| Several files for one cell in a run | It would merge the other cells of those runs, and is the better end. But every reader takes one file for a cell, and a path would have as many pieces of the giant as it has now |
| Leave all runs with a giant unmerged, with no sweep | A tree whose cells are all giants of dead ends would never be merged |
| Sample the merged runs too, and so find long branches that end in them | A tree of long episodes from one root would never be merged. A query would then read every run's index, which costs more than the episode's blocks |

None of those was built or measured.

## Lineages of large events

**Runs became final on nodes of every size, for one lineage of 2 kB events. A small change mends that from about 3 GiB on, and not for events of 20 kB.** A tester had seen it with 64 MiB, and the first guess was that only tiny nodes were hit.

A cell is giant once its stored bytes pass a 52nd of `--memory`, and it has over 4,096 nodes. The sweep gave up once it kept as many nodes. A copy stores common kinds twice, so for random bytes that could be an eighth of what the sweep may hold, which is a 13th of `--memory`.
One lineage's cells have 16,384 nodes on average, with an exponential tail, and one such cell ends a whole merge. Now the sweep goes on until those bytes are used, with at most one node for each KiB of them.

These are single runs of [`final-runs.py`](final-runs.py), at a load of about 65. Bodies are random, and the path is filtered to 1% of its events, on a new query node. *Before* is from before runs could be final. *Now* is a test build.
Each run has its own salt, and so other cells: **which merge is given up is a draw.** Each entry has the final runs, and then the path's rounds, reads and MB.

| compact node, event, lineages | nodes | before | with final runs | now |
|---|---|---|---|---|
| 8 GiB, 2 kB, 1 | 300,000 | 0: 4, 197, 6 | 16: 4, 265, 8 | 0: 3, 220, 5 |
| 8 GiB, 20 kB, 4 | 30,000 | 0: 10, 68, 8 | 16: 5, 130, 151 | 0: 4, 68, 46 |
| 3 GiB, 2 kB, 4 | 298,000 | 0: 4, 59, 4 | 16: 5, 82, 18 | 0: 5, 61, 9 |
| 3 GiB, 20 kB, 1 | 30,000 | 0: 3, 275, 149 | 16: 36, 1,117, 943 | **16: 36, 1,133, 970** |
| 512 MiB, 2 kB, 1 | 95,000 | 0: 9, 163, 2 | 16: 4, 87, 14 | **16: 4, 87, 12** |
| 512 MiB, 2 kB, 8 | 650,000 | 0: 11, 174, 3 | 36: 5, 127, 6 | **32: 5, 126, 28** |

The rows with 16 had one merge due, and only the last had more. Three more pairs of runs ended before any merge was due. The paths of 20 kB in one lineage are larger than the query node's caches, which had 1 GiB in all.
In the last column, the script also added short forks, and waited 15 s longer. A short fork in the last row took 25 reads before, 95 with final runs, and 50 now.
The compact node's peak was 1,546 of 8,192 MiB, 987 of 3,072 and 287 of 512. That is about what it was before runs could be final, and up to 3.5 times that of a node which gives up.

The change has a price. A giant that is now merged loses the long branches that end within the merge, as it did before runs could be final. And events that compress eightfold gain nothing.

**Final runs still pile up,** by about 60 bytes of manifest each. By the formula, one cell in a thousand of one lineage is too large if its nodes have 2.2 kB with 3 GiB, 5.8 kB with 8 GiB, or about 100 stored bytes with 512 MiB. Those bounds were not measured.
A cell with no row in the spine is sought back to the last two runs of tier 2. Final runs of lower tiers do not end that search, so its reads grow with the tree's age.
Counting them there would give the roots' giant a round for every two runs, so it was not tried. The remedy is several files for one cell in a run.

## Jobs for nothing

A merge was cut into equal ranges by its bytes alone. With few cells, most jobs had none: 942 of 1,150 jobs in the story of a quarter of an hour with no compact node were such tiny merges.
The first guess was that merges were too serial. But a file's entry in the manifest now has its true first and last cell, and a range is halved only while it has a job's bytes besides its
largest cell. With no more merges at once than before, the stories with `busy_logs` pass at their first sizes.

The same estimate gives a large job more time before a stand-in takes it: 14 s for each usual job's worth of bytes, up to eight.

The merge at rest had an upper bound that depended on a node's memory, so nodes could disagree on whether the levels lag. It is now 32 full windows.

## What remains

- **Final runs stay as they are,** with all their other cells. By an estimate, 4,000 lineages from one root leave up to 32 full windows so. A million would leave most of the tree.
- **A giant of dead ends loses the long branches that end within the merge.** And its sweep still loses a path whose parent comes later than its table reaches, which is at least one run.
- **`late`** took 35 rounds and 5,700 reads while its levels lagged. That looks like a lost path, but it was not run again.
- **One cell is still one job.**
- **Stand-ins go by size, and not by progress.** A job of the usual size that takes over 14 s may still begin again twice.
- **A node whose uploads hang keeps taking jobs.** It could rest once it has lost one, as with partitions. But after an outage of all uploads every node would rest, so that needs a rule for standing in. It was not built.

## The manifest's size

The manifest names every file of every run. [A patch](large-cells-lists.patch) adds a job that puts the files of an old run into a list, which the manifest names in their place.
It passed `cargo check` on an earlier base and **has never been run**.
