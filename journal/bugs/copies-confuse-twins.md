# `copy-paths` confuses nodes that look alike

**Found by:** the tester of the clients, a model, and the journal.

**How it showed.** A second run with the same content was said to be there already, and a later branch hung from its parent's twin.

**Cause.** Nothing recorded where a node came from, so a node was known by its content.

**Fix.** Each copy [records](../copying-twice.md) the source's id for each node. A recorded node stands for that one only. Others are still paired by content, below their parent's partner where that can be.

**Cost.** 64 bytes of memory a node in place of 36, and 200 in place of 160 to compare.

**Test.** `nodes_that_look_alike_are_told_apart_by_later_copies`; the scripts `copy_merges_like_runs` and `later_copy_hangs_from_the_wrong_twin`.
