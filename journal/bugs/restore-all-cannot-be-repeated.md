# An interrupted restore of all trees failed when it was run again

- **Found by** a tester of recovery, a model.
- **Showed as** status 1, with the advice to drop the trees that the first run had restored.
- **Cause.** A restore knew its own tree only until its claim ended.
- **Fix.** With `--all`, a tree counts as done if its last restore ended where the snapshot does, and it has the same history and count of nodes. A named tree that is there is still refused.
- **Cost.** None.
- **Tests.** `only_an_unchanged_restored_copy_counts_as_done`; the script `recovery/restore_all_cannot_be_run_again`.
