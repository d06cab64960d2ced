# A recovery after one beside a damaged file gave up sound nodes

- **Found by** a tester of the fix for merged orphans, a model.
- **Cause.** The first run passed over the file, and cut the gap. Only the gap showed that there had been no failover, so the second run gave up whole batches.
- **Fix.** A recovery that needs a damaged file to find the orphans of a gap names it, and gives up nothing.
- **Cost.** If that file is gone for good, the tree must be restored.
- **Test.** The script `recovery/second_recovery_gives_up_sound_merged_nodes`.
