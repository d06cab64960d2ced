# A spawned pool loses its writers' nodes

**Found by:** the tester of the clients, a model.

**How it showed.** A writer at the top of a module, in a `spawn` or `forkserver` pool, saved 0 of 4,000 nodes with no message.

**Cause.** `parent_process()` is `None` while a worker imports the main module, so SIGTERM got no handler.

**Fix.** `workers.is_worker` also reads the flag that `multiprocessing` sets during that import. A writer that is opened off the main thread can get no handler;
it leaves a note until it is saved, which fails the program if it stays.

**Cost.** The flag, `_inheriting`, is not public.

**Test.** `test_a_pool_saves_the_writer_that_a_worker_opens_on_import` and `test_a_writer_that_sigterm_cannot_save_fails_the_program` in
`python/tests/test_workers.py`; the script `spawned_pool_loses_nodes_silently`.
