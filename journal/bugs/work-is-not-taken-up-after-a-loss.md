# Merges were not taken up when a lost object came back

- **Found by** the simulation's seeds 2000005002257 and 2000005000515, on 0.5.1.
- **Showed as** a log that stayed unmerged until the next append or change of members, after a lost slot or descriptor had been put back. No answer was wrong.
- **Cause.** Nothing tells a compact node that an object is back, and in two places it took the loss for the end of its work. A merge takes a hole for the log's end, so the keeper found the partition settled.
  A sweep listed only descriptors, and passed over a damaged one.
- **Fix.** Before a keeper leaves a partition, it reads the record of the log's end. If slots are missing, it stays and looks again every 10 s.
  A sweep also lists the names' second records, and tries a `corrupt` tree again like any other failure.
- **Cost.** One read for each visit and one listing for each sweep. In return a visit that finds an empty log no longer reads it twice. A tree with such damage is never idle: about a request a second for a hole, and as many from each compact node for a descriptor.
  A keeper that waits out `--replica-lag` looks for the hole only after that.
- **Tests.** `a_log_is_merged_when_its_lost_slot_is_put_back`, `a_tree_is_swept_when_its_lost_or_damaged_descriptor_is_put_back`.
