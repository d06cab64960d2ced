# A drop at a log's hole left the owner acknowledging

**Found by** the testers of the operator's tools and of the core, both models.

**How it showed.** One slot of a busy log was lost, and the tree was dropped and restored. 26 appends that were sent after the drop were acknowledged, into the dropped tree.

**Cause.** The closing fence went into the hole, and the owner looks only at its last two slots.

**Fix.** Every drop lists the log past its closing fence, and writes another after the last slot until one is the last.

**Cost.** A listing and two reads for each partition of a dropped tree.

**Tests.** `a_damaged_tree_is_dropped_under_its_writer_and_restored`; the script `drop_at_a_hole_leaves_owner_writing`.
