# Writing the levels that are sorted by cell

This is steps 0 to 2 of [levels-by-cell.md](levels-by-cell.md): labels in ingest, and windows and merges as jobs. The code is in
`crates/engine/runs/src/write` and `ingest/src/ingest/labeller.rs`. A node with `ROOTLINE_LEVELS=cells` creates such trees. The
benchmark, the chaos runs and the simulation take the same variable. Spans are still the default.

## What it costs

These are single runs of [compare-jobs](levels-by-cell/compare-jobs): 75,000 nodes/s with keys into one partition for 105 s, with two
compact nodes. The machine had a load of over 100 on 32 cores, and the build had no LTO. Figures are for an appended node, of the levels'
stages alone. Those leave out the network's threads. The log is one copy.

| | design | log, bytes | µs | bytes read | bytes written | requests a million | worst lag by quarter, s |
|---|---|---|---|---|---|---|---|
| `search` | spans | 81 | 0.55 | 85 | 6 | 1,026 | 16, 18, 18, 16 |
| | cells | 82 | 1.29 | 73 | 64 | 61 | 16, 16, 19, 17 |
| `relay` | spans | 89 | 2.13 | 118 | 51 | 1,385 | 19, 20, 22, 25 |
| | cells | 99 | 1.68 | 86 | 45 | 69 | 19, 19, 19, 20 |
| `shuffle` | spans | 103 | 2.29 | 215 | 39 | 852 | 22, 17, 27, 27 |
| | cells | 106 | 1.78 | 91 | 49 | 70 | 18, 20, 20, 21 |

- **Both designs are flattered,** since the runs are short. Cells had one first merge and no second, and in `relay` and `shuffle` that
  merge had not ended. Spans had hardly begun their upper levels.
- At this rate the partition's log waits up to 11 s for its own merge, which is part of both lags.
- The designs ran one after the other, three shapes at a time. Nothing has run at 1.5M nodes/s, or with queries.

One more run of `relay` with cells had 187,500 nodes/s, which is one partition's share of the full rate. Its first merge ended, and covered
about three quarters of the nodes.

| `relay`, for an appended node | µs | bytes read | bytes written | requests a million |
|---|---|---|---|---|
| windows | 1.49 | 55 | 41 | 40 |
| the first merge, scaled to all nodes | 1.0 | 44 | 41 | 40 |

| target | result |
|---|---|
| 2 µs | **missed where all is trunk:** about 2.5 before the second merge. On one thread with no store, a window took 0.87. The difference is not profiled |
| twice the log's bytes | about once, before the second merge |
| a flat lag under 15 s | **missed:** the median was 13.5 s, and the worst 27. The log's own merge had a median of 9.6 s, so the levels add about 4 |

**A window waited behind merges.** One took 5.1 s in that run, where the others around it took under 2, and it ended just after two merges had.
A member now claims only as many merges as fit half of its memory. The next run's worst lag was 20 s, but that shows no gain: the 27 s had come
before any merge, the build was another, and windows took 0.6 to 7 s with no merge running. It needs a quiet machine.

## The decisions

None of these was measured against its alternative.

| decision | why |
|---|---|
| A window reads heads before bodies, and takes only the slots that fit its reservation | Stored bytes do not bound decoded ones. Spilling into several runs of the same slots was the other way, but forgetting one of those would have to forget all that overlap it |
| A window is filled and written in parts | One thread would need 5 s for 4 s of appends |
| Partitions merge their runs without waiting for windows | A window finds its slots by their stamps. So nothing derived can fill a partition's manifest |
| Windows are spaced by the time of the last claim | A run's age includes the seconds that its log took to fill, so every run would look due, and get a window of its own |
| A tree with under 16 MiB waits 0.5 s for each tree that the node works on, up to 5 minutes | A node then cuts two light windows a second. At four writes and ten reads each, that is about $130 a month for a node (estimated). A lone light tree waits 3.5 s |
| A merge's ranges are equal ranges of cells, chosen without its indexes | Cells are hashes. So the swap that publishes a run can list the next merge |
| A merge waits until no earlier slot lacks its window | It would take the branches that go into the gap for dead ends |
| A run records its largest cell | So a merge with a giant waits for sixteen windows ahead, with no read |
| A window pins `crash`, and the rarest kinds up to one event in 4,096 nodes | The kinds that a project counts as crashes are known only above this crate |
| A parent's label travels as a 17-byte tag before its packed ancestry | A join leaves labels on nodes that are no longer entries, so a packed block keeps them in a table of their own. Trees with spans pack the same bytes as before |
| One table of crowds for a node, salted by the tree | A table for each of 1,000 trees would take 750 MiB |

## What remains

[repairs-by-cell.md](repairs-by-cell.md) has since dealt with the first three of these, and the last.

- **Only a merge finds a lost or damaged run.** A run of the last tier is never read again by a job. `write::forget_run` is the repair, and
  `verify` and queries should call it. Nothing replaces a damaged manifest either. Deleting it does.
- **A window leaves out a partition's run that it finds damaged, for good.** It logs a warning. Once the file is put back, only deleting the
  manifest brings those nodes into the levels.
- A recovery that gives up merged nodes deletes the manifest, as it does that of spans. A pruned or restored tree has a new folder, and is
  sorted afresh. With cells, the seeds that prune and those whose store goes back pass, and so do the stories of recoveries. They ran
  before any query read these files, so they must be run again once queries do.
- **Find out why a busy log waits 10 s for its merge** in the runs above, though each merge took 0.6 s. It is most of the lag.
- A rebuild takes the oldest slots first, so new appends wait for it. It reads a merged run's heads once for each window that the run spans.
- A member that serves but cannot finish a window keeps its claim, and later merges wait for it.
- The manifest has 30 bytes for each file. A tree of 30 billion nodes that is all trunk has about 10,000 files (estimated).
- `tree status` shows no line for these levels, and no fixture of stored bytes has labels.
