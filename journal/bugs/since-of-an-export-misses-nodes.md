# An export's `since` misses nodes without events

**Found by:** a tester of the clients, a model.

**How it showed.** An export and the search that it advised held 15 of 20 nodes. The advice also dropped `--under` and `--kinds`.

**Cause.** Only a search took the token, and a search finds events.

**Fix.** An export's plan takes it too, and the command advises that, with the same options.

**Cost.** One more parameter. Such a plan has no count for the client to check.

**Tests.** `test_exports_that_go_on_from_one_another_hold_each_node_once`, and a story for merged files. The script is `since_of_an_export_misses_nodes_without_events`.

**On the way.** I first meant a search without a filter to keep every node. But it finds its blocks through the index of events, so it would still have missed a block without any, and passed the script.
