# One tree's lost manifest ended nodes

**Found by.** A tester of the log, a model.

**How it showed.** Nodes exited when a manifest was deleted, and also when it was rebuilt.

**Cause.** A manifest that had been read lately was reread without its watermark, so its absence looked like a rollback. A rebuilt one has no merges, and its lower floor looked like one too.

**Fix.** An absent manifest is always judged with its watermark. A node that meets a rebuilt one reads the logs again, and stops only if they lack a piece that it has seen.

**Tests.** `shared_logs::a_lost_manifest_stops_no_node`; scripts `log/lost_manifest_of_one_tree_ends_nodes` and `log/rebuilt_manifest_ends_nodes`.
