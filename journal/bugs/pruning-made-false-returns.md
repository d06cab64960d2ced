# A pruning made false returns

**Found** by a model that tested [the time of a fix](marks-through-copies-took-wrong-times.md) on real processes. The first case was a regression: 0.10.0 took the time of the last commit, which a pruning keeps.

| how it showed | cause |
|---|---|
| A bug was marked as fixed through a pruned tree that lacked it. A crash from before that tree's end was then a return | The time came from the last node that was left |
| A tree had a node of its own and copied crashes. Once those were pruned, they were a return | Only each bug's first and last crash were stored, so a removed one might have run |
| A mark through such a tree missed the bug's own crashes, if they were pruned and a copy came after them. The new story covers this | It counted only the crashes that were left |

**The invariant:** a pruning changes neither when a tree last ran, nor when one of its bugs did.

**The fix.** A pruning stores both times in the tree's findings, which have the version 12 for that. It stores each twice, without the local copies and without any, since a foreign node gives a fix only its first time. `triage/pruned_runs.rs` reads them back, and a second pruning carries them on.

**Other options.** The time of the last commit needs no new field, but an idle agent moves it, which hides returns. Keeping the last node would change which nodes a pruning keeps, and would not help the copies.

**Cost.** A pruning reads the tree's records of copies and its last nodes. If a bug's newest crash is a copy, it scans the crashes once or twice more. It fails while those records are damaged, and a `fixed` mark through a pruned tree fails while its findings are. No time was measured.

**What is left.** A tree that 0.10.0 has pruned lacks these times, and they cannot be found again. It errs towards a return, as before.

**Tests.** `gate::a_pruning_changes_no_return_and_no_time_of_a_fix` compares all verdicts before and after two prunings, for eight orders of own, copied and foreign nodes. `gate::a_copy_is_no_return_after_a_pruning_and_a_mark_through_it_hides_none` expected the second false return, and no longer does. Both scripts pass on real processes, and were deleted.
