# A callback that appends at exit is taken for stuck

**Found by:** the tester of the Python client's fixes, a model.

**How it showed.** Each of its 400 appends waited for a commit, and it was cut off after `retry_for`. A chain of callbacks also recursed. It came with [the
writer without locks](../python-writer-without-locks.md).

**Cause.** Only a callback's return counted as progress, and its appends were treated like those of any thread at exit.

**Fix.** Its appends do not wait, and count as progress. The saving goes round all writers until no callback has done anything.

**Cost.** Callbacks that append without end kept the process from ending, [until later](callback-chain-outlives-sigterm.md).

**Test.** `test_what_a_callback_appends_at_exit_goes_in_one_batch` and `test_a_chain_of_callbacks_at_exit_does_not_recurse`; the script
`appending_callback_is_taken_for_stuck`.
