# A failed restore left files in partitions that a tree gained later

**Found by** the tester of the operator's tools, a model.

**How it showed.** The restore of a backup with 12 partitions failed, and one with 8 worked. The tree turned `corrupt` when it grew.

**Cause.** The second restore looked only at its own 8 partitions before it took the same incarnation.

**Fix.** A restore [claims its incarnation](restore-overwrites-a-live-log.md), and claims none whose folder holds anything, such as what a restore of 0.4.0 has left. The cost is given there.

**Test.** `a_restore_that_has_failed_leaves_nothing_in_the_partitions_that_the_next_ones_tree_gains`; the script `failed_restore_poisons_later_partitions`.
