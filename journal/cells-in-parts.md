# Cells in parts

**A job of the levels now keeps to its memory whatever the tree, and no cell ends a merge.** A cell that does not fit is written in parts, and a run may have several files for it. No file's layout has changed.

The problem was [three crash loops](bugs/legal-trees-put-compact-nodes-in-a-crash-loop.md), and [runs that piled up](bugs/runs-of-large-events-piled-up.md).

## Options

Only the last was built.

| option | why not |
|---|---|
| Count the bytes, and make the runs final past the limit | It ends the loops, but more runs pile up. One small node would decide that for all |
| Leave a large job to a larger node | Most clusters have none. Only the spine's merges do this, since they cannot cut their input files |
| Arrange a whole cell by its ids, and fetch each payload when it is written | A bushy cell would read its pages in random order, many times each |
| Thin the parts from the newest back, and hand each one's pins to the next | It would replace the sweep, with one pass. But a slow branch has few blocks in each part, and would be taken for a dead end |
| **Choose the nodes by their ids, and then write them in parts** | It reads a large cell twice, as the sweep did |

Three choices follow from it.

- **Parts and files end apart.** A part is limited by its decoded bytes, and a file by its stored ones. Otherwise events that compress a thousandfold would make a tiny file of each part.
- **A file that has only parts of one cell is passed on.** Merging it again would bring no path closer together, and one job would have to copy a whole giant in each tier. The rest of that cell is then never thinned, since the merge cannot see what descends from it.
- **A guess may still size the reservation.** The merge keeps to what it has reserved, so a low guess only makes more parts.

## Measurements

All are single runs on a shared machine, at a load of 40 to 190. So only the counts and the peaks compare. The release build had this work alone, without the change to the spine's merges. Peaks are of the compact node, with about 60 MiB of the program's own pages.

| tree | `--memory` | 0.10.0 | now |
|---|---|---|---|
| Forks in lockstep, 9.4M nodes | 4 GiB | killed at 5 GiB, for good | 1,377 MiB |
| The same with 94M nodes | 4 GiB | not run | 1,904 MiB, and no lag after 199 s |
| Bare chains at 1.5M nodes/s, for 100 s | 256 MiB | killed at 320 MiB, for good | 169 MiB |
| The same with over 940M nodes, at about 4M a second | 256 MiB | not run | 226 MiB. The first merge into tier 2 was under way at the end, and the lag was 93 s |
| 1,400 nodes of 500 kB | 512 MiB | killed 4 times at 640 MiB | 152 MiB, on the store that 0.10.0 had left in its loop |

Two of the benchmark's shapes were loaded with 30M nodes, beside a compact node of 96 MiB that was killed above 120 MiB of anonymous memory. The ingest node had 2 GiB.

| shape | result |
|---|---|
| `search` | It reached tier 2, with a peak of 100 MiB and no kill |
| `relay` | The node was killed twice during the load, and got past both. After ten minutes it had 18 runs of tier 1 and 300 windows, and its oldest appends were still unsorted |

Those kills were not traced. I suspect the partitions' merges, which hold files of 16 MiB on a node of any size.

The 300 windows were not traced either. The machine's load was near 200, but slow merges would have stopped the windows. So I suspect a hole that held the merges up. Where one portion fills a window, the order of the portions favours the lowest partition, and not the oldest slots. 0.10.0 has the same order.

The other seventeen shapes were not run. Nor was the benchmark's main job compared on real processes: two tries ended in the machine's load.

### What paths read

`cells_speed SHAPE --writers 16 --windows 90 --fan-in 8` is deterministic, and merges twice. These are the median and the most of 40 cold paths to older leaves.

| shape | reads of the levels, 0.10.0 | now | kB, 0.10.0 | now |
|---|---|---|---|---|
| `search` | 5 (10) | 5 (11) | 308 (445) | 278 (378) |
| `beam` | 2 (6) | 2 (6) | 124 (167) | 124 (167) |
| `late` | 1 (3) | 1 (3) | 16 (63) | 16 (63) |
| `slow` | 1 (3) | 1 (3) | 21 (88) | 21 (88) |

Blocks and rounds are the same, and so is the jobs' time for a node. Fresh leaves of `search` take 13 (16) reads before and 13 (17) now.

## What remains

- A chain becomes a copy only with 2,048 nodes in one part. So a lineage of large events on a small node stays in rows, and a filtered path reads all its events.
- A commit that takes more than the levels' memory is left in part to its blocks, also where a larger node could have sorted it.
- The seed 3250900046198 prunes with a cache of 20 kB, and each change to the engine gives it another tree. With 8,500 nodes it took 157 s of its 270 on 0.10.0. With 9,600, on one build of this work, it ran out of time in all of twelve timings. It passed on the next base, with nothing mended.
