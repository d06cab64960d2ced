# Denied slots in a partition's folder counted as absent

**Found by.** A tester of the core, a model.

**How it showed.** A restored tree counted 4 of 5 nodes with a 200. A slot that was denied twice gave `corrupt`, and so did a pruning and a backup. A search read a denied receipt 400 times a second.

**Cause.** `slot_nonce` and `read_slot` took the store's word. The proof of an old log's end also excused a listed slot that its reading had missed, and a loss was reported although the last look had found the object.

**Fix.** `slot_nonce` and the new `find_slot` confirm an absence by a listing, and only probes still use `read_slot`. A slot that turns up is taken, and the reading goes on.

**Tests.** The scripts `log/denied_reads_shorten_a_restored_tree`, `log/denied_receipt_hangs_a_search` and `retention/denied_receipt_fails_a_pruning_as_corrupt`.
