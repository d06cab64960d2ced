# An outage left a name that could be neither dropped nor restored

- **Found by** a tester of the operator's tools, a model.
- **Showed as** `drop` saying that there was no such tree, and `restore` that it must be dropped.
- **Cause.** The drop's first write landed and its reply did not. Only a drop that knew of its success told a compact node, and `restore` did not finish a drop, as `create` does.
- **Fix.** A drop that fails with a retryable error tells the compact node too, and `restore` finishes a drop that it finds.
- **What is left.** If that node dies first, the files wait for the sweep that its death sets off. A write that lands after the compact node has looked waits for the next sweep, `PUT` or restore.
- **Test.** `stored/outage_leaves_a_tree_half_dropped`.
