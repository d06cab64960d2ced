# Cells that are too large

**A rebuilt tree of 0.9.0 with 12 million nodes takes 3 to 7 cold rounds again, and eight compact nodes build a backlog 4.4 times as fast as one.** Both faults came from large cells.
Neither remedy divides such a cell, so [a larger tree still has both](#what-remains).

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

## What remains

- **A merge that is due still thins a giant whose lineages all last.** A rebuilt tree has such a merge from 17 windows on, or 32 if the schedule sees the giant. Expect the third row above for the part of a path that is in that cell.
  The remedy is smaller cells for blocks with no labels. Their towers could give tops of a lower level, if a label said so, and trunks would join those cells up. It was not built.
- **A sweep can lose a path where windows meet.** It takes the runs from the newest back and expects children before parents, but a parent may be in a later run than its child. That was read in `sweep.rs`, and no test shows it.
  It would explain why the sweep above kept so little. It could keep the last run's outlines, and go on from the first ancestor that it has not passed.
- **`late`** took 35 rounds and 5,700 reads while its levels lagged. That looks like the third row, but it was not run again.
- **One cell is still one job** in a merge that is due, and stand-ins begin a healthy job of over 14 s again. The story has 16 windows, which is one too few for such a merge.
  Deriving `Rules::crowd` from a job's size would split cells wherever jobs are small, and change nothing in production. That was not run.
- `merge_at_rest` reads `merge_bytes`, which depends on a node's memory below 3 GiB. So a query node could show a lag for a merge that no compact node finds due. That was read in the code.

## The manifest's size

The manifest names every file of every run. [A patch](large-cells-lists.patch) adds a job that puts the files of an old run into a list, which the manifest names in their place.
It passed `cargo check` on an earlier base and **has never been run**.
