# A restored tree was closed, and lacked acknowledged nodes

- **Found by** a tester of recovery, a model.
- **Showed as** a restored tree that was `closed` or `closing` with 1 of 10 nodes.
- **Cause.** The descriptor was read after the logs, and `Closing` was saved although epochs may still be open then.
- **Fix.** A snapshot is closed only if the tree was `Closed` before its logs were read. A restore opens a `Closing` that 0.8.0 saved. A wrong `Closed` of 0.8.0 cannot be told from a right one; the next backup replaces it.
- **Cost.** Such a tree has to be closed again after its restore.
- **Tests.** `a_tree_that_is_closed_during_its_backup_is_restored_open`; the scripts `recovery/backup_is_closed_but_lacks_acknowledged_nodes` and `recovery/backup_of_a_closing_tree_lacks_acknowledged_nodes`.
