# Checking and repairing the levels that are sorted by cell

This is step 4 of [levels-by-cell.md](levels-by-cell.md). **`verify` now holds runs and rows against their blocks, and `--repair` has what is
wrong built again.** Before, it passed any tree with cells, since it looked only at the empty manifest of spans. All evidence here is from the
simulation and from small trees. Nothing has been timed.

## Can a run make an answer wrong?

A model that had not written the code read it with that question. It found no wrong answer, and one protection that had been switched off.

| how a run could hold a node that the tree lacks | why no answer changes |
|---|---|
| a recovery thins merged nodes | it deletes the manifest before the thinning, and again at the thaw |
| a job publishes after that | its claim went with the manifest |
| a pruning or a restore | the tree has a new folder |
| a replica has later runs than logs | a recovery ends all streams, so no lost id comes back. A path starts at a leaf's block and follows parents, so it never meets such a node |

- **The first delete had been lost.** Commit 6c53930d joined the call to the comment above it, for both designs, and no test noticed. The delete at
  the thaw and the ended streams still protected the answers. The call is back, with a story and a guard.
- The last row needs `recover` after a failover, as the manual says. Without it a lost id may be given to another node, and a run would then give the
  old one. Spans are no different. No story shows this.

Two smaller bugs were in the pruning, and were found by reading. It waited for ever for a copy whose runs had a damaged manifest. And it took the runs'
bytes from a manifest that its node might never have read.

## The repairs

| found | remedy | the option that was not taken |
|---|---|---|
| a run's file is lost, damaged or not as the blocks are | forget the run | making only that file again needs the same blocks, since every cell is in every slot |
| a window left damaged blocks out | the manifest records those slots, and the repair forgets the run around them | taking only those slots again leaves the branches that a merge took for dead ends |
| a file of the spine is lost, damaged or wrong | forget the spine, and make all rows from the tops that the check has met | taking out one file needs the spans' contest with merges. It is the better repair for a large tree |
| rows are missing | make them | a merge of the spine drops a damaged file without a trace, so the check must know which rows are due: those of the tops of merged runs |
| the manifest is damaged | delete it, unless its checksum is sound | |

A run may lack any node, so the check cannot say that one is complete. It opens routes, but does not follow them, since they only say what to read.

## The stories with cells

The simulation's sorts of spans now include their counterparts among the runs, so most stories need no second version. Those of damage, restores
and retention are told once more with cells. That is a fifth telling for most, and a second or third for those with few seeds. Fourteen stories of the
levels are too. Four of the former are left to spans: two want `corrupt` where a run gives the right path, one compares the spans' levels, and one counts reads.

Of the 53 stories in `queries/{levels,repairs}.rs`, 30 passed with cells and one seed, though some of those test nothing there. Two were not run to
their end. Most of the other 21 look for lists, tables of spans or a repair's own jobs. These show real differences:

| story | with cells |
|---|---|
| `the_levels_go_on_without_any_one_file_and_gain_its_spans_when_it_comes_back` | what a window left out comes back only with `--repair`. Spans try again by themselves |
| `huge_events_are_not_copied_and_the_rest_of_their_path_is` | runs copy huge events, once for each tier |
| `verify_repairs_any_damaged_or_lost_file_and_leaves_the_others` | a whole run is made again, and not one file |
| `verify_ends_although_the_levels_have_taken_slots_that_a_restore_has_lost` | `verify` names the runs with lost nodes, where it passes over such spans |

## A seed that this tipped

Seed 3375000000005 then failed with "the pruning of ended does not end". Cells had no part in it. The store went back between a leader's files and its
copy's manifest, so the manifest landed and the files were lost. The next leader made the files again, but kept that manifest. It met the loss after
157 s, and the second try ran out of patience.

A leader that takes over now looks for the files of the copy's manifests, and begins another copy if one is missing. Replacing the manifest would
save the rewrites, but a late leader with a false reading could then replace that of a live tree. The seed's pruning ends at 244 s, where the client waits until 332.

## On real processes

One run of `rootline chaos --seed 65 --seconds 90 --writers 12 --readers 4 --trees 4 --pruned 1 --depth 20000 --backups --faults basic,groups,links,losses`
with cells broke no promise in 18,058 calls. It dealt only seven faults, and none was a loss. It had a test build, on a machine with a load of 200 to 300.

## What remains

[cells-by-default.md](cells-by-default.md) has since dealt with the first two.

- **A query that meets a damaged run only counts it.** An operator must run the repair, as with spans.
- **Let builders retry what was left out.** A job should first read those slots, and only then forget the run around them.
- The check reads blocks for 16M nodes at a time. Where lineages interleave, a block has nodes of many files, and is read once for each batch.
- A rebuild reads a merged run's heads once for each window that the run spans. Its memory is bounded, which a story shows with 400 KB.
- No story has a repair die between its claim and its rows.

## The plan for a tree of 0.9.0

[from-spans-to-runs.md](from-spans-to-runs.md) has what was built instead. The least code is to sort the whole old tree, and to let the spans serve until that is done. The other way is to keep the spans for
old nodes for ever. That saves one pass at 1 to 3 µs a node, but every path then needs both resolvers, and pruning and repairs need the old builder.

1. Give `LevelDesign` a third value, *converting*. A compact node sets it by a swap of the descriptor. `Tree::level_design` is read once today, so
   it must follow `Tree::learn`. A node that has not heard yet only writes blocks with no labels, which windows already handle.
2. While a tree converts, ingest labels entries and the runs' builder works. The spans' builder stops. A parent with no label gets one from its tower.
3. Windows must take the **newest** slots first. Today a rebuild takes the oldest, so new appends would wait for all history. `due_merge` must then
   ask for no gap among a merge's own slots, and not for none before them.
4. Until history is sorted, the resolver hands an ancestor whose slot is not taken to the spans' resolver, with all depths above it.
   `place::is_fresh` is that test. So a child of an old node is as fast as before from the first minute.
5. Once no slot is free and no merge is left, a swap sets *cells*, and the folder `levels/` is collected as a dropped tree's is.
6. Test with the bucket `v10-release`: the same paths at each step, a restore and a pruning in between, and a recovery, which deletes both manifests.

Old blocks have no promotions, so a wide old tree has giant cells. [levels-by-cell.md](levels-by-cell.md#a-cell-that-outgrows-a-job) has what that costs.
