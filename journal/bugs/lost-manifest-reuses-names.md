# A manifest that was begun again reused its files' names

**Found by** the tester of the record of calls, a model.

**How it showed.** A manifest was lost within 12 s of the first merge. A query node then called a later append unknown, for good.

**Cause.** The log still held every node, so the manifest was rightly begun again. But its first job wrote other bytes under the old name, whose index the query node had cached.

**Fix.** [Jobs are numbered by the clock](../names-and-deletes.md), so the new file has a new name, and the old one is an orphan. It costs nothing more.

**Test.** `a_manifest_that_is_begun_again_gives_no_files_name_again`; the script `lost_manifest_reuses_file_names`.
