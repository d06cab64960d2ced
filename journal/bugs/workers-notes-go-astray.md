# A worker's note of its loss goes astray, or is taken too early

**Found by:** an earlier tester of the clients' fixes, a model.

**How it showed.** A program ended with 0 after a worker's loss if `TMPDIR` was read-only or had changed, or if another program had the same `authkey`. It ended
with 1 for a batch that a live grandchild went on to save.

**Cause.** Each process chose one folder by its own environment, a note did not say whom it was for, and only children were known to be alive.

**Fix.** The first process puts a random name and its folder into the settings that `multiprocessing` copies to workers. A note bears that name, and goes into
the first of several folders that takes it. It also has its writer's start time from `/proc`, so neither a zombie nor a reused id counts as alive.

**Cost.** It leans on the private `_config`. With no writable folder at all the loss is only printed. Workers that start before the first process imports the
client are told apart by `authkey` alone. Without `/proc` a live grandchild's batch still counts as lost.

**Test.** `python/tests/test_notes.py`.
