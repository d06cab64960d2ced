# Nodes pass their `--memory`

**Found by** testers of load and of the door, both models. All figures are MiB, with `--memory 256MiB`.

| script | cause | fix | before | after |
|---|---|---|---|---|
| `load/many_light_trees_pass_the_memory` | Each unmerged piece takes 1.5 kB, and only one partition's were bounded | An owner's pieces may take a fifth of its memory. From half of that on it has the longest logs merged, and past it those get 429 | ingest 556, compact 786 | 128, 113 |
| `load/common_ancestors_pass_the_memory` | It held 1,000 heads as a light query | Over 16 nodes, it takes a place first | 476 | 88 |
| `door/question_over_many_kinds_passes_the_memory` | A job made all its groups before it asked for their memory | It asks after each 1,024 | 456 | 46 |

**Cost.** Small owners of many trees merge far more often, and refuse what that cannot carry. The first script saved 56,000 nodes and not 290,000, though in a test build on a machine with a load of 100, so the two runs do not compare. Query and compact nodes have no bound of their own on pieces: a small one beside many large owners can still pass its memory.

**Tests.** `an_owner_of_too_many_small_pieces_has_them_merged_and_meanwhile_refuses_more`, and the three scripts.

**Still open.** `door/batch_of_many_kinds_passes_the_memory`, which was not tried. To count the rows would not help, since one batch is let in whatever its size. Its 5.5 million rows alone take 132 MB.

## Under `chaos --overload`

Query nodes were seen at 305 MiB. That figure is the resident peak, of which 56 MiB are pages of the program's file. All nodes of a machine share those, and the kernel can drop them.
These are single runs of a release build on a busy machine.

| run | query nodes, resident | without the file | 429s |
|---|---|---|---|
| as shipped | 295, 284 | 238, 228 | 10,624 |
| again | 312, 295 | 254, 239 | 7,606 |
| `--max-queries 32` in place of 128 | 273, 268 | 217, 213 | 32,259 |

So what a node allocates stayed within its budget, once by only 2 MiB, and the whole within the quarter that the manual adds. Admitting a quarter as many queries still does not bring the whole below 256, so the limit is unchanged.
The script `overload_passes_the_memory` repeats the measurement.
