# `inspect` refuses a pruning's scratch file (open)

- **Found by** the developer of the recovery's fixes, a model, in the bucket that the program of 0.8.0 wrote.
- **Shows as** "this is not a Rootline object" for a sound one. The test of that bucket therefore inspects all objects but those.
- **Cause.** The file has no magic number. No fix has been tried.
- **Test.** The script `recovery/inspect_refuses_a_scratch_file`, which is expected to fail.
