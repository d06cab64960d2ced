# A recovery gave up merged nodes for an older manifest

- **Found by** a tester of the fixes, a model.
- **Showed as** 20 of 20 merged nodes given up with status 0, beside their sound file, after the manifest alone had gone back.
- **Cause.** Before slots were collected, the watermark was raised only to version 1. So the older manifest passed, and its collected slots looked lost.
- **Fix.** The collector raises the watermark to the first version that it saw do without those slots. The newest version would be simpler, but would condemn a manifest that has gone back by less than `--replica-lag`.
  A watermark may be lost, or be from before this fix. Then a recovery looks for files of later merges that hold the missing pieces, and refuses. It does not do so after every loss, since an upload that lands in a replica is such a file too.
- **The same mistake.** With the manifest and the watermark both lost, the files passed for late uploads and were given up. The record under `ends/` now tells the two apart.
- **Not built.** Writing the manifest again from the files. Nothing shows that a job's files are all there, or which of several jobs was published. The remedy is the manifest's newest version, or a backup.
- **Cost.** One write and about four reads for each partition whose slots a pass of the collector deletes.
- **Tests.** `a_manifest_that_needs_collected_slots_is_named_by_calls`, `no_merged_node_is_given_up_for_its_manifest_with_or_without_the_watermark`; the script `recovery/recover_gives_up_merged_nodes_for_an_older_manifest`.
- **Widened bounds.** A small tree's watermark is now raised twice: for its merge, and for its epoch's end, after which its last slot goes. Without the second, a manifest with the epoch still open would pass beside a log that is gone.
  In `many_small_trees_wait_for_a_compact_node_quietly_and_then_settle`, a tree takes 11.5 requests for its watermark and 79.8 others. The bounds went from 8 to 12, and from 77 to 82. I did not trace all of the second rise to this fix. The old bounds hold again, since no watermark rises for an epoch that loses no slot in that pass.
