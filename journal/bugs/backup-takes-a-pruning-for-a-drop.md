# A backup left out a tree whose pruning had just ended

- **Found by** a tester of recovery, a model.
- **Showed as** "left out: there is no tree named t" and status 0, for a live tree.
- **Cause.** The last look before the commit asked for the same incarnation, which a pruning replaces.
- **Fix.** That look accepts the pruned successor. The staged snapshot is whole by then, so it is committed, and is the fuller copy.
- **Cost.** None.
- **Tests.** `a_pruning_that_ends_just_before_a_backups_commit_is_no_drop`; the script `recovery/backup_all_omits_a_tree_that_is_being_pruned`.
