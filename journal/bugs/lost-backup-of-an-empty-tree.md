# A restore passed over the lost backup of an empty tree

- **Found by** the developer of the recovery's fixes, a model.
- **Showed as** status 0 from `restore --all`, with a tree missing.
- **Cause.** That backup was one object, and only files beside a lost record showed its loss.
- **Fix.** Each backup gets the mark `finished` after its commit. Earlier backups get it at their next run.
- **Cost.** One read in each run.
- **Test.** The script `recovery/restore_all_passes_over_a_lost_empty_tree`.
