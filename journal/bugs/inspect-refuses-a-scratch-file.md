# `inspect` refused a pruning's scratch file

- **Found by** the developer of the recovery's fixes, a model, in the bucket that the program of 0.8.0 wrote.
- **Showed as** "this is not a Rootline object" for a sound one.
- **Cause.** The first guess was a missing magic number. That file had one, which `inspect` did not know. The other sort of scratch file had none.
- **Fix.** Both have one, and `inspect` names them. It costs nothing.
- **Test.** `it_is_whole_before_and_after_its_logs_are_merged` now inspects every object of that bucket. It replaces the script `recovery/inspect_refuses_a_scratch_file`.
