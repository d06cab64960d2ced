# A backup overwrote any data file that read as damaged

- **Found in** the project's own journal, as [the rest of another fix](garbled-reads-overwrite-a-backup.md).
- **Showed as** a write over such a file before the run's commit. If only the reads are bad, and another history has just committed a file of that name, this destroys a finished backup.
  That whole chain was not run: two histories share such a name only by jobs of 0.4.0, or claims in the same millisecond.
- **Cause.** Tables are read under their own keys, so a data file cannot be displaced as a slot is.
- **Fix.** It is replaced only if the last snapshot has that very file, so that the same bytes come back. Otherwise the run copies everything to a new folder. So does one that finds other sound bytes under the name,
  which used to fail for good, and one that cannot compare the last archived run and has another archive.
- **Cost.** Damage to what a dead run has left costs a full copy. A run whose reads are all garbled makes that copy before it fails.
- **Test.** `a_backup_overwrites_no_damaged_file_that_its_last_snapshot_lacks`.
