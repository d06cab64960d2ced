# Ctrl-C in a pipeline loses a follower's place

**Found by:** a later tester of the clients, a model.

**How it showed.** `search --follow | reader` ended with 0, and printed no `--since`.

**Cause.** The reader died first, and a broken pipe ends the command silently.

**Fix.** After a failed write it looks for a signal, and then ends as it does for a stuck reader.

**Cost.** A follower whose reader just leaves ends half a second later. Whole pages that the reader left unread in the pipe count as printed.

**Tests.** The script `ctrl_c_in_a_pipeline_loses_the_followers_place`.
