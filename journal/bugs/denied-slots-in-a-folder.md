# Denied slots in a partition's folder passed for absent

- **Found by** a tester of the log, a model.
- **Showed as** a count of 4 of 5 events from a restored tree, and as `corrupt` from a pruning and a backup.
- **Cause.** A listed slot just after the end was taken to have been written since. The list of fences left out one whose read was denied.
- **Fix.** Both are retryable errors, unless the next reading finds the slot or a listing lacks it.
- **Cost.** None.
- **Test.** The scripts `log/denied_reads_shorten_a_restored_tree` and `retention/denied_receipt_fails_a_pruning_as_corrupt`.
