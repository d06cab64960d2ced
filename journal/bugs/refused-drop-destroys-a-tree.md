# A drop on a full store deleted the tree's files, and was then refused

**Found by** a tester of retention, a model: `retention/refused_drop_on_a_full_store_destroys_the_tree`, which is also the test.

**Cause.** The drop made room by deleting the live tree's files. A `retain --forever` got that room first, and the drop's next attempt found a newer revision. The tree stayed, `corrupt`.

**Fix.** The files of trees that are dropped already go first. The revision is checked on the descriptor that is read just before the live tree's first delete, and that delete decides the drop: it names no revision from then on.
Nothing can be written on a full store, so the decision cannot be recorded first.

**Cost.** A withdrawal that overlaps such a drop is confirmed, and the tree goes all the same. If the node dies in between, the client's repeat can still get `conflict`, and the tree is `corrupt` until it is dropped again.

**Still open.** The same happens if the store stays full and the client repeats the 503 (`retention/repeated_drop_on_a_full_store_is_refused_too_late`). No fix was built. The repeat could pass once it finds the tree's files gone, but a lost file would then let any late drop through.
