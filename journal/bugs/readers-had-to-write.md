# Readers had to write, and a drop found no room

**Found by.** A tester of the log, a model.

**How it showed.** After a kill between the two copies of a slot, `verify`, `backup` and a dry run wrote to the store, and failed with read-only rights. On a full store, queries failed in the same state. A tree that lay wholly in a log could not be dropped there.

**Cause.** A reader could pass a half-written slot only by completing it. A drop made room only among the files of runs and levels.

**Fix.** Whoever fences a log completes such a slot, so it always comes to count. A command, or a node whose store is full, now counts it without writing. A drop also deletes the second copy of slots that hold only its tree.

**Not chosen.** Ending before the slot would let `recover` miss an orphan that a node completes later. A ballast object would have to be larger than any overshoot of the quota.

**What is left.** `log/full_store_starts_no_query_node`: a node without a witness could not notice a rollback, and cannot join the roster. It [was fixed later](full-store-starts-no-node.md).

**Tests.** Scripts `log/verify_and_backup_write_to_the_store`, `log/full_store_fails_queries` and `log/full_store_cannot_drop_a_tree_in_the_log`.
