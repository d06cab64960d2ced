# A restored tree did not show the loss of its last slot

- **Found by** the tester of the log's changes, a model.
- **Showed as** counts of 5 of 6 nodes after one lost object.
- **Cause.** Only an owner recorded a log's end, and only the collector wrote a watermark. A tree that is only read has neither.
- **Fix.** `restore` writes both before it publishes the tree. The second records of names had come with [the backups' fixes](../backups-of-several-histories.md), which also mended `backup_leaves_out_a_lost_name`.
- **Cost.** Two small writes for each partition.
- **Test.** `a_restored_tree_shows_the_loss_of_its_last_slot_or_its_manifest`; the script `restored_tree_has_no_second_records`.
