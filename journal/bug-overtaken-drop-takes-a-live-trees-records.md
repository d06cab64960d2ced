# A drop that a failover overtook took a live tree's records of copies

- **Found by** a tester of the fixes, a model.
- **Showed as** `copy-paths` skipping a run and exiting with 0, in a replica that lacked the tree's drop but got that of its records.
- **Cause.** The write replaced a version of the records' descriptor that was older than the drop, so the replica had that version too.
- **Fix.** The descriptor is first renewed. Only a version from then on is replaced, and only if the tree is still being dropped once that version has been read.
  The renewal raises the version by a random step, since a late twin of it could otherwise give the replica the same bytes.
- **Rejected.** Demanding the very version that was written. The node and the compact node both finish a drop, so they would refuse each other.
- **Cost.** One more write in the drop of a tree that has records.
- **Test.** `stored/overtaken_drop_takes_a_live_trees_records`.
