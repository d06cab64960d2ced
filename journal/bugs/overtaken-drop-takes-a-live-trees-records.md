# A drop that a failover overtook took a live tree's records of copies

- **Found by** a tester of the fixes, a model.
- **Showed as** `copy-paths` skipping a run and exiting with 0, in a replica that lacked the tree's drop but got that of its records.
- **Cause.** The write replaced a version of the records' descriptor that was older than the drop, so the replica had that version too.
- **Fix.** The descriptor is first renewed. Only a version from then on is replaced, and only if the tree is still being dropped once that version has been read.
  The renewal raises the version by a random step of up to 64, since a late twin of it could otherwise give the replica the same bytes.
- **What failed.** A step of up to 2^32. A descriptor that is given up takes the clock's milliseconds for its version, which was then lower than one that nodes had seen, and they stopped. A tester of this fix found that.
- **What is left.** A twin that lands in the replica just before the last write has the same step once in 64 times.
- **Rejected.** Demanding the very version that was written. The node and the compact node both finish a drop, so they would refuse each other.
- **Cost.** One more write in the drop of a tree that has records.
- **Tests.** `stored/overtaken_drop_takes_a_live_trees_records`, `stored/records_version_outruns_the_clock`.
