# A copy from a pruned tree fails after an import

**Found by:** the tester of the clients' fixes, a model.

**How it showed.** `copy-paths` reported a removed node that nobody had named.

**Cause.** The [new pairing](../telling-twins-apart.md) asks the source for an imported file's root, and expected only `unknown_node`.

**Fix.** `removed` counts as absent there. In counting what a turn has saved, which had the same gap, it counts as saved.

**Cost.** None.

**Tests.** The script `copy_from_a_pruned_tree_fails_after_an_import`.
