# A lost manifest read as an empty partition when the first fence was absent

**Found by** the review of the code, a model.

**How it showed.** With its manifest and its first fence gone, a partition of 600 nodes was described as empty, beside its data files.

**Cause.** A missing slot 0 was taken for a log that had never begun, and the files for uploads that a restore had overtaken.

**Fix.** The [watermark](../names-and-deletes.md#why-a-watermark) shows the loss. Where there is none, data files without a manifest are excused only by a log that still has its first commit.

**Cost.** If a store goes back to before a partition's first append, and an upload then lands there, the partition is `corrupt` until that file is deleted. The store holds nothing that tells the two apart.

**Test.** `a_lost_manifest_gives_corrupt_although_only_its_files_are_left`; the script `lost_manifest_without_first_fence`.
