# An exit hook that first imports the client loses its nodes

**Found by:** a tester of the clients, tokens and the page, a model.

**How it showed.** None of 100 nodes was saved, with status 0 (`import_in_an_exit_hook_loses_nodes`).

**Cause.** Python calls no hook that is added during the hooks.

**Fix.** It still drops that hook, so the hook's destructor does the work. `atexit._clear()` drops it too, and is told apart by having a caller.

**Cost.** None.

**Tests.** `test_an_exit_hook_that_first_imports_the_client_saves`.

**A wrong turn.** If `threading` was imported earlier, the import raised inside pandas, and I changed my test to avoid that. The tester showed that it too ends with status 0 (`import_in_an_exit_hook_fails_after_logging`).
Now the client lets that one module load, and the test is as it was.
