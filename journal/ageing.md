# A tree that ages

## The problem

In 0.2.0 a run of 8 GiB was never merged again, but counted towards the 96 runs at which a partition refuses appends. So a tree at
1.5M nodes/s stopped for good within a week. Behind that limit, the manifest listed every file (870,000 after a month), collection listed the
whole partition every 3 s, and a lookup asked every run.

## What was chosen

**An archive under a small manifest.** A full run leaves the manifest. Its files stay, and two tables learn of it: pointers (id to file, slot to run,
job to "these files are live") and a copy of its index rows. The stored levels use the same table, claims and collection.

| decision | options | why |
|---|---|---|
| old runs | merge for ever into larger runs; or stop and index them | Merging rewrites 170 TB a year once more for each tier. Stopping at 256 MiB (about 900 MB in practice) saves two of 0.2.0's five passes |
| kinds and keys in the archive | a pointer for each term and run; or a copy of each row | A long-lived stream is in every run, so a search in id order would follow a pointer into each. The copy answers from one page |
| the table's root | a flat list of parts; parts that grow with the level; a B-tree of lists | The first is 80,000 entries at 10^11 rows, if a part is the unit of a merge. The second makes parts of megabytes. The B-tree bounds both, and costs a fourth round only when a level has about 200,000 files |
| a merge into a level | stream both inputs; or insert into the files that own the rows | Keys are local to streams, so a source file often spans thousands of target files and touches few. Inserting skips the others, and stops after 64 |
| the filter | xor filters, `fastbloom`, Parquet's split-block filter | Only the last has a layout that a specification fixes |
| a revoked job's files | list them; or probe | File names are spread over 32 directories, but a job numbers them consecutively |
| the safety net | list everything now and then; or 2,000 objects at a time | A small tree is still covered whole whenever it falls idle, so the simulation's audit is as strict as before. A table's file starts with its first key, so one small read and one descent tell whether it is live |
| counts by kind | raise the cap of 4,096; or take counts out of headers | Heads already had exact counts. A header now has them only while they are few |
| upgrade | rewrite the manifest first; or convert it as it is read | The second needs no pause. Old runs are exempt from the backlog limits until they are archived, or a large tree would have had 429 for hours |

Only the second half of each row was built. The others were ruled out by arithmetic.

## Measured

The year's run of `aged_tree` gives one partition 10.6 million files in 165,000 runs, in the simulation. These are the reads of a cold path of 9 nodes in 9 files,
which is nearly all lookups:

| the archive's tables | hour | day | month | year | year / hour |
|---|---|---|---|---|---|
| as the levels' (4 young runs a tier, levels 8 times apart) | 24.1 | 26.6 | 26.5 | 31.8 | 1.32 |
| 2 young runs a tier | 23.1 | 23.8 | 28.5 | 30.0 | 1.30 |
| and pointers' tiers and levels 64 times apart | 23.1 | 23.7 | 25.8 | 29.4 | **1.27** |

The target is 1.25, so the last row misses it, and the year's test fails on that one figure. I expected the second row to be enough, since young runs
seemed to be most of the growth. But the path makes two lookups, for the root and for the leaf, and each level costs both an index and often a page.
Not tried: a single young run and a single level of pointers, which would rewrite far more, or asking the deepest level first, which trades reads for rounds.

Key lookups went from 14.0 reads after a year to 9.0 with the second row.

## Wrong guesses

- A failed job made the keeper sleep for a second. With failures also noticed outside that wait, a damaged input was reread in a tight loop. The delay is now
  part of the job.
- A story about a merge that does not balance began to fail, and I suspected the new worker. Its random next node had become 1,096 bytes, too large to join the forged
  block, so nothing was left to balance. The story now has blocks with room for any node.
- Each node's memory seemed to double with age. The young tree had simply not filled the caches.

## The compact node's memory after a week

Before 0.10.0, `aged_tree` failed: the compact node held 561,572 bytes after a day and 706,974 after a week, 1.259 times as much where 1.25 is allowed.
The guess was a map of the builder that is never emptied. There is none. An allocator that took a backtrace of each free at the node's death gave:

| kB | day | week | limit |
|---|---|---|---|
| bodies | 55 | 145 | 131 |
| indexes | 137 | 156 | 131 |
| heads | 115 | 112 | 131 |
| parts | 122 | 128 | 131 |
| decoded pages | 38 | 53 | 66 |
| all else | 94 | 113 | |

So most of the growth is a cache that the day's queries do not fill on that node. The rest of "all else" is tables of flights at their largest size, the members
that the test has restarted, and the manifests. Two caches exceed so small a limit, since the slots for evicted keys and spare ones are not weighed.

A decoded page kept its compressed frame, which nothing read again. Without it the figures are 560,161 and 689,549, or 1.231, and the counts of requests are the same.
The margin is 10 kB, and a change in what the day's paths read can use it up. Weighing the slots was estimated to give 1.22, and would shift the evictions in every
story with small caches, so it was not tried. The cure would be a test that fills every cache before it measures.

## Left

- The archive's index rows are rewritten about five times for each level if their keys are random. A tree with a key on every node, or with rows for children in
  nearly every block, would need an estimated two more cores for each partition at full rate. That was not measured. Tiered levels would be cheaper, and cost lookups more reads.
- The archive's tables could be rebuilt from the runs, but nothing does so. A damaged one is restored like any file.
- Kinds are keys in the manifest, so millions of kinds with names of 255 bytes could take it past 64 KiB.
