# A drop on a full store deleted the tree's files, and was then refused

**Found by** a tester of retention, a model: `retention/refused_drop_on_a_full_store_destroys_the_tree`, which is also the test.

**Cause.** The drop made room by deleting the live tree's files. A `retain --forever` got that room first, and the drop's next attempt found a newer revision. The tree stayed, `corrupt`.

**Fix.** The files of trees that are dropped already go first. The revision is checked on the descriptor that is read just before the live tree's first delete, and that delete decides the drop: it names no revision from then on.
Nothing can be written on a full store, so the decision cannot be recorded first.

**Cost.** A withdrawal that overlaps such a drop is confirmed, and the tree goes all the same.

The client's repeat [needed another fix](repeated-drop-is-refused-too-late.md).
