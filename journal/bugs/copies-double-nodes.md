# `copy-paths` doubles nodes

**Found by:** the tester of the clients, a model, and the journal.

**How it showed.** A copy that was resumed after another, ran beside another, or began while an earlier one's batches landed, added the trunk again.

**Cause.** A copy chose what to send from one snapshot of the target, and nothing kept others from adding to it. A first copy that had begun compared nothing.

**Fix.** Copies [take turns](../copying-twice.md): each settles the stream of the one before, compares, and wins the next record before it sends.

**Cost.** Copies into one tree do not send at the same time. One that follows an interrupted one waits 4 s. Each target has a further tree for its records.

**Test.** `copies_that_race_add_each_node_once` and `a_killed_copy_is_continued_by_any_other_while_its_batches_land`; the scripts `copies_at_once_double_the_trunk`, `copy_resumed_after_another_doubles` and `copy_rerun_while_batches_land_doubles`.
