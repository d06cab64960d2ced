# A restore left out a stream's name that the backup had lost

- **Found by** the tester of the operator's tools, a model.
- **Showed as** a restore that exited with 0, a tree that `verify` called sound, and a job that saved its nodes twice when it was run again.
- **Cause.** A tree has [a copy of each name](lost-stream-name.md), but a backup had none, and a restore takes the names that a listing shows.
- **Fix.** A backup gets the copies too, under the same keys. A restore already read both folders. Emptying a left folder spares them.
- **What was rejected.** To count the names in the backup's record, which would change its format.
- **Cost.** One more object for each name, and one more read of it in each run.
- **What is left.** Nothing shows the loss of both, nor of a name in a backup that only an earlier release has written.
- **Test.** The script `restore_leaves_out_a_lost_name`.
