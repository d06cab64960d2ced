# The collector deleted from a store that had gone back

**Found by** the tester of the record of calls, the tester of the operator's tools and the review of the code, all models.

**How it showed.** The store was put back to a copy under a running compact node. 11 of 12 trees silently lost nodes that the copy held. A copy from before a drop was emptied.

**Cause.** Garbage, orphans and dropped trees were each deleted 12 s after a verdict, and the witness was asked only before a delete was repeated.

**Fix.** All three pass [one gate](../names-and-deletes.md), which looks at the witness and the root before each request. The root must still list the garbage, not name the orphan, or be closed.
The witness alone would not do: it misses a loss of seconds, or of one tree. The same mistake was in the write that closes a dropped manifest, which now takes two steps. The costs are listed there.

**Tests.** `no_garbage_is_deleted_from_a_copy_that_needs_it`, `no_orphan_is_deleted_from_a_copy_that_needs_it`, `a_copy_from_before_a_drop_is_not_emptied` and
`a_copy_from_before_a_drop_is_not_closed_by_a_write_that_was_on_its_way`; the scripts `collector_deletes_from_restored_copy` and `collector_empties_the_restored_copy`.
