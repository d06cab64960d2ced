# A manifest that went back read as a smaller tree

**Found by** the tester of the operator's tools and the review of the code, both models.

**How it showed.** With an older version of one manifest put back, counts were short, `verify` exited with 75, and the next merge overwrote a later file.

**Cause.** Nothing else in the store said how far the manifest had come. The collected slots read as the log's end, and the job numbers were given out again.

**Fix.** The collector first raises the partition's [watermark](../names-and-deletes.md#why-a-watermark). An older manifest gives `corrupt` to queries, appends, jobs and `verify` until the newest is put back. The tree can still be dropped.
The cost is listed there.

**Tests.** `a_manifest_that_has_gone_back_gives_corrupt_and_takes_no_append`, `a_tree_whose_manifest_has_gone_back_can_be_dropped` and `a_watermark_that_was_on_its_way_does_not_make_a_copy_corrupt`; the script `old_manifest_lets_merge_overwrite_data`.
