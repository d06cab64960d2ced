# Compaction turned a union into `too_large`

**Found by:** a tester of the levels, a model.

**How it showed.** The union of 10,000 paths had under 1 MB, and was answered until the levels were built. It then got 413.

**Cause.** Each path's piece in a page was kept apart, and charged for every id from its chain's start. Those pieces also kept their pages' whole outlines, which nothing counted.

**Fix.** A union keeps each node of a chain once, as runs of ids, and lets the outline go. Copies' heads can still outweigh the pieces of blocks. So a union that is too large and has used the levels starts again without them.

The ids of a line, which questions about a subtree keep, no longer depend on where its pieces end.

**Tests.** `a_union_of_many_paths_in_few_pages_is_answered` and `a_union_is_answered_although_the_heads_of_its_copies_are_too_large_to_keep`.

**Cost.** A union that is too large either way is refused later.
