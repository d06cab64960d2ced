# A damaged `snapshot` object stopped all backups to its prefix, and no message gave the way out

- **Found by** the tester of the operator's tools, a model.
- **Showed as** `backup` that exited with 1 for a sound tree and pointed to `verify`, which found nothing.
- **Cause.** The error was the general one for a damaged object. It did not say that the object is the backup's, nor what to do.
- **Fix.** The error of `backup` and `restore` says both, and so does the manual. The refusal itself stays.
- **What was rejected.** To write a new record unasked. Only the old one can tell whether the files there hold appends that the tree has lost, and the run would delete them. A bucket with versions still has that record.
- **Cost.** None. An operator must still put the record back or take another prefix.
- **Test.** The script `damaged_snapshot_record_stops_backups`.
