# A damaged file that nothing needed stopped every backup

**Found by** the tester of the operator's tools, a model.

**How it showed.** One bit flipped at the start of a backup's data file, which compaction then replaced. Every run exited with 75, and the snapshot that stayed had the damaged file.

**Cause.** The inventory used the search for orphans, which keeps a file whose label it cannot read. That made one file too many, which was taken for a loss.

**Fix.** The inventory has the full list of the tables' files anyway. It asks only the archive about the others, and reads none of them. When it does find a loss or damage, the second pass compares all but the archived runs whole.

**Cost.** That second pass reads the recent files on both sides.

**Tests.** `damage_to_files_that_are_replaced_stops_no_backup`; the script `replaced_damaged_file_stops_backups`.
