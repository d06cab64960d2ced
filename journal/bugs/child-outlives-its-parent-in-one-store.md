# A child outlived its parent when one of several stores went back

- **Found by** the developer who gave children a [footing](commit-outlives-its-parent.md), a model, by reading.
- **Showed as** counts that include a node whose parent is unknown: in 10 of 240 small trees, once a script was written.
- **Cause.** The store that went back held the parent's slot and the record of that log's end, so the log was whole and shorter. The other store held the child.
- **Fix.** The [ties](copy-synced-over-the-prefix.md) between partitions, with their cost.
- **Rejected on paper.** A record of each log's end in a second store. It would show more losses, for another write in each commit, but not that of a parent whose commit was not yet recorded.
- **Tests.** `a_child_that_outlives_its_parent_gives_corrupt_until_that_is_put_back`; the script `child_outlives_its_parent_in_one_of_two_stores`.
