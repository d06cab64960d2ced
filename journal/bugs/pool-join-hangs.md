# `Pool.join` hangs for good

**Found by:** the tester of the clients' fixes, a model.

**How it showed.** The first process never imported the client, and over 16 workers opened a writer in the initializer after the last task.

**Cause.** Each put [its lookout](pool-owner-without-the-client.md) into the pipe of results, which a closed pool no longer reads.

**Fix.** A `Pool`'s workers send nothing. An executor's lookout rides on a true result, which is always read.

**Cost.** A loss in a `Pool`'s worker again leaves the status at 0 if the first process never imports the client. It is printed.

**Test.** The script `pool_join_hangs_on_late_workers`.

**On the way.** Two cures were dropped after reading, unbuilt. Riding on a true result can still fill the pipe when a block is left while many workers finish their first task.
Sending only into an empty pipe needs the queue's lock, and a worker that is terminated while it holds that hangs the pool too.
