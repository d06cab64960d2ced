# A pool worker's loss does not fail a program that never imports the client

**Found by:** the project's own journal.

**How it showed.** Only the task imported `rootline`. Its worker printed a loss, and the program ended with 0.

**Cause.** The worker left its note, but no code of the client ran in the first process to look for it.

**Fix.** A worker that opens a writer, and has inherited no address, sends `lookout.py` through its executor's queue of results. Unpickling it registers a finalizer in the owner, or
passes it on if that is a worker too. At the end the finalizer runs `notes.py`, which needs only the standard library.

**Cost.** It leans on the arguments of the executor's worker function. **Still open:** under a `Pool`, a plain `Process` or another library's pool nothing is sent. The worker prints its loss and has
the status 1, as before; `test_a_plain_workers_loss_fails_a_program_that_never_imports_the_client` is expected to fail. The same fix for `Pool` [made it hang](pool-join-hangs.md), and was undone.
Only a process can set its own status, and this one runs none of the client's code. A plain `Process` shares no channel with it but its status and signals, and a signal would cut off its work.

**Test.** `test_a_workers_loss_fails_a_program_that_never_imports_the_client`, for three start methods.

**On the way.** These were dropped before they were built. Sending only after a loss is too late, since a pool stops reading before it ends its workers. Importing the client in the
owner would happen on a pool's thread, while another may fork. A signal to the owner would cut off its own work. An executor takes a worker for idle at each result, so there
the lookout rides on a true one.

**Later: `Pool` is fixed.** The lookout rides on a true result there too, inside the queue's own `send_bytes`. That runs under the queue's lock, so it can ask how much the pipe holds, and adds nothing past 4 KiB.
So the lookouts can no longer fill it. The test has six more cases with a loss, and `pool_join_hangs_on_late_workers` still passes. A plain `Process` has no fix, for the reason above, and is in `test_limits.py`.
