# Appends on a full store did not say so

**Found by.** A tester of the log's fixes, a model.

**How it showed.** When the store filled, an append hung for 28 s, and no error named the cause for 35 s. On a node that had started on a full store, appends spoke of a node that was gone.

**Cause.** Both came with my fixes. A full store answers reads, so `Writer::persist` took it for [a slow link](slow-link-gives-its-log-up.md). And a node [outside its cluster](full-store-starts-no-node.md) routed appends by a roster that nobody could renew.

**Fix.** A write that the store has no room for is not repeated. A node that has no witness yet refuses appends with the store's error.

**Tests.** The scripts `log/full_store_holds_an_append_until_its_deadline` and `log/node_started_on_a_full_store_hides_the_cause`.
