# A small backup of 512 partitions took two minutes

- **Found by** a tester of backups, a model.
- **Cause.** It made about six requests for each partition, one after another. A restore had three such loops, of which I first saw only two.
- **Fix.** Both take 32 partitions at a time. The files that are read back share one bound, so the memory stays the same.
- **Test.** `a_backup_and_a_restore_do_not_wait_for_each_partition_in_turn`.
