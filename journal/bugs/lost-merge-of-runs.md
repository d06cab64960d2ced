# A merge of runs that one store has lost is not made again

- **Found by** the developer, a model, from a tester's lead that failovers across merges leave damage.
- **Shows as** a tree that stays `corrupt` until it is restored. Its manifest is in a store that has kept it, and the file in one that has gone back.
- **Cause.** `verify --repair` repeats only merges of the log. The inputs of a merge of runs stay for `--replica-lag`, but the manifest keeps only their names.
- **Designed, and not built.**
  - To repeat the merge from the discarded files. An input that is younger than the copy may be lost too, and must be merged from the log first. Nothing records its slots, and the rows for children depend on them, so two lost neighbours leave a search with no bound.
  - To write another run with the same nodes. Its sum would differ by those rows, so nothing would prove it whole.
  - To choose names that put such files in their manifest's store. The archive takes a job's files for consecutive, and its tables could be lost all the same.
  - To keep the replaced runs in the manifest until they are collected. That would work, and needs a new format.
- **Test.** `a_repair_makes_a_merge_of_runs_again_that_one_store_has_lost`, which is expected to fail.
