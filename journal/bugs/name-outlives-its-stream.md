# A stream's name outlived its stream in a restore

- **Found by** the tester of the core, a model.
- **Showed as** a name whose stream got 400 for every append, for good.
- **Cause.** The name's write landed in a copy from before the stream was opened, and nothing checked a stored name.
- **Fix.** Opening by name looks for the stream. If a proof of the log's end shows that it was never opened, the name is free, and is swapped from that very id.
  A check before the write would have missed one that crosses the restore.
- **Cost.** Opening a name that exists takes a lookup in its partition's index, and fails while that partition is `corrupt`.
- **Test.** `a_name_that_was_written_into_a_restored_copy_gives_a_stream_that_takes_appends`; the script `name_outlives_its_stream_in_a_restore`.
