# `parents=kept` freezes a query node, and is wrong with `last`

**Found by** a tester of load, a model. Scripts: `load/kept_parents_freeze_a_query_node` and `load/kept_parent_is_null_with_last`.

**How it showed.** A union of 1,000 leaves on a path 400,000 deep kept `/healthz` waiting for 6 to 9 s. And with `last=2`, a node had a null parent although its own parent was in the reply.

**Cause.** Each match's id came from `Piece::id_at`, which decompresses all of a span's ids, on the I/O threads and under a blocking mutex. Links were made only within one path, so the highest node that `last` left of a path had none.

**Fix.** Each distinct piece is decoded once, on a compute thread, under an asynchronous lock. Once all paths are in, each one that `last` has cut short is followed further up, to the deepest node that any path keeps. Pieces at whose depths nothing is kept are not decoded.

To link whole spans at once would have been simpler, but `last=1` would then pay the memory of every match in them. To refuse the combination would have broken callers of 0.8.0.

**Cost.** With `last`, a path may be resolved twice.

**Tests.** `kept_parents_link_the_paths_of_a_union_however_those_are_narrowed` failed before. The simulation's model now knows kept parents. The freeze takes real threads, so its script stays as its test.
