# An idle agent or a copy moved the time of a fix

**Found** by a model that used 0.10.0 as a new user would.

**How it showed.** A bug returned on Tuesday, and the gate passed it. In one case an agent had been started on Monday's tree and had added no node, before the bug was marked through that tree. In the other, the bug had been marked again through a later copy of Monday's crash, as the guide advised.

**Cause.** A mark took the time of a commit for the time of a run. Opening or sealing a stream makes a commit with no node, and a copy is committed long after its original ran.

**Fix.** `triage/fix_time.rs` takes the time only from a node that is no copy. It searches each partition backwards, and reads the stamps of each stream's last block, since a run's `last_ms` counts empty commits too. A mark through a copy keeps the earlier mark's time. With no earlier mark the time is 0, so every crash that has run is a return.

The first version missed the import of an export whose tree has been dropped. That crash may be as old as any copy, but may also have just run in another cluster. So an import now records such nodes as `foreign-ids`. A mark through them sets a first time, never makes it later, and settles that tree alone.

**Other options.** Refusing such a mark would have left no way to mark a bug whose campaigns are dropped. Following the copy's birth needs the original tree, and the server would have to decode the command line's records.

**Cost.** A `fixed` mark looks for the tree's records of copies. If the tree lacks the bug, it also reads the last files of each partition. No stored layout changes, and marks of 0.10.0 keep their times.

**What is left.** If a pruning has removed a tree's last node, the time is that of the last one left, or of the tree's creation. That can show a false return in a campaign that ran meanwhile, and hides none. A copy that 0.9.0 made, a foreign import of 0.10.0 and an edge list have no such record, so a mark through it still moves the time.

**Tests.** `gate::only_a_node_that_has_run_gives_the_time_of_a_fix` and `gate::a_copy_is_no_return_after_a_pruning_and_a_mark_through_it_hides_none`, and the command line's `a_copy_of_a_fixed_bugs_crash_is_no_return_unless_its_tree_is_unknown`.
