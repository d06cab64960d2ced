# A lost manifest stopped the nodes that had read it

- **Found by** a model that read the promises, and by seeds with losses.
- **Showed as** exits where the manifest had no watermark yet and could not be rebuilt, as after a drop.
- **Cause.** Its absence was taken for a rollback. That was first left so, since a node that misses a rollback goes on answering from its cache.
- **Fix.** The node looks for what a copy from before the manifest lacks too: a receipt, and the slot of the last piece that it has seen. With both, or with a receipt of a tree that is not live, only the tree is `corrupt`. A rebuilt manifest that races with a merge now gives a retryable error.
- **Left.** Before its first receipt, a partition with no manifest has the bytes of such a copy, so the node stops. The seeds excuse only that case, and any ground to stop now ends 20 s after the object is back.
- **Test.** `no_lost_manifest_ends_a_node`.
