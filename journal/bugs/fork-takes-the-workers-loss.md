# A plain fork takes a worker's loss

**Found by:** the tester of the Python client's fixes, a model.

**How it showed.** After a worker had lost 100 nodes, `os.spawnv`'s child ended with 1 in place of running, and the program with 0.

**Cause.** Any process that was no worker took the workers' notes.

**Fix.** A note names its worker's parent, and a fork of the process that imported the client takes only its own children's.

**Cost.** Two programs that set the same `authkey` still shared their notes, [until later](workers-notes-go-astray.md).

**Test.** `test_a_plain_fork_leaves_a_workers_loss_to_the_program`; the script `forked_child_takes_the_workers_loss`.
