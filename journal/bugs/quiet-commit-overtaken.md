# A quiet log's commit that a short restore overtook left the tree `corrupt`

- **Found by** the project's own journal.
- **Cause.** The late slot lay behind a gap, and nothing showed that the missing slot had gone with the restore.
- **Fix.** Acknowledgements wait for the record of the log's end. If its writer's own record stops short of the gap, the late slot is a stray.
- **Cost.** [That of the record.](last-slots-lost-with-their-owner.md)
- **Test.** `a_restore_under_the_write_of_a_quiet_owner_leaves_no_hole`; the script `quiet_commit_overtaken_by_a_short_restore`.
- **Left.** The record itself [can be overtaken](../strays-and-holes.md#what-is-still-open), in a copy that lacks only its own slots: `record_overtaken_by_a_short_restore`.
- **Also** mended by this: a busy log's next commit after such a restore, which the tester of the core, a model, showed with the script `busy_commit_after_a_short_restore`.
