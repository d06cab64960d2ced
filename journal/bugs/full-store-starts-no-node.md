# No node could start on a full store

**Found by.** A tester of the log's fixes, a model.

**How it showed.** After a restart of all nodes, none answered a query or took the drop that would make room.

**Cause.** A node first had to write its probe and its witness.

**Fix.** If the store is full and has a roster of this format, the node serves from outside the cluster, and joins once it can write. Until then it stops if the roster's version falls. A store with a roster has been probed before.

**Tests.** The script `log/full_store_starts_no_query_node`.
