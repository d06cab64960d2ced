# One store's failover undid half a drop

**Found by** a tester of several stores, a model: `retention/one_store_undoes_half_a_drop`, which is also the test.

**How it showed.** The tree was listed and `PUT` confirmed it, but questions got `unknown_tree`, and `recover` exited with 75 for ever.

**Cause.** The descriptor had gone back, and the manifests in the other store stayed closed. A closed manifest was taken for a drop whatever the descriptor said.

**Fix.** A call that ends in `unknown_tree` although the tree is live reads the closed manifest again, and then the descriptor. If they still disagree, it gives `corrupt`, and says to drop the tree again. So does `recover`.

Finishing the drop unasked was the other option. But the collection after a pruning closes manifests too, and then the other partitions would be destroyed although nobody had dropped them.
