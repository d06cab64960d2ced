# An idle tree of 0.8.0 read as empty once its folder had vanished

- **Found by** a model, as a suspicion.
- **Showed as** an empty tree that `verify` called sound, long after the upgrade.
- **Cause.** Only a partition's first commit [notes it in the descriptor](vanished-partition-reads-as-empty.md), and that lay before the upgrade. An owner that was killed just after its first commit left the same gap.
- **Fix.** At the end of a visit, a keeper notes a merged partition that the descriptor lacks. It has just read both, and the sweep after a start visits every tree.
- **What no fix can do.** A folder that vanishes before that visit leaves the bytes of a tree that was never written.
- **Cost.** About three writes for each old tree and keeper, once. The next sweep within five minutes hurries to such a tree if it is closed or has a policy.
- **A changed test.** Those in `formats/ties.rs` remove a partition to see that ties show it. The note now shows it first, so they take the descriptor back too.
- **Test.** `v8_release::an_idle_tree_whose_folder_vanishes_after_the_upgrade_is_not_empty`, on a bucket that 0.8.0 wrote.
