# The slower of two recoveries gave up new appends

- **Found by** a tester of recovery, a model.
- **Showed as** 5 of 5 nodes gone that were acknowledged after the first recovery, although their parent was there.
- **Cause.** A plan reads the partitions at different times. The parent's was read before the first recovery, and the children's after it. The cut of the parent's was then refused, but the cut that rested on it was made.
- **Fix.** After all partitions are read, and again just before the cuts, each partition that is to be cut is read once more. It must have the same log and the same first loss. That also covers a slot that is put back meanwhile.
- **Cost.** A damaged partition's unmerged pieces are read three times.
- **Tried or weighed.** The finder's idea was to cut the gaps, and then plan again. In between, a writer could use a lost id for another node, and the orphan would then pass for its child.
- **Tests.** `a_slow_recovery_spares_the_children_of_nodes_that_came_after_another`; the script `recovery/overlapping_recoveries_give_up_new_appends`.
