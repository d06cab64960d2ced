# A chain of callbacks outlives SIGTERM

**Found by:** a tester of the clients, a model.

**How it showed.** Each callback appended and asked for the next. `Pool.terminate` and the program's end never returned.

**Cause.** The saving went round for as long as callbacks did anything.

**Fix.** Once an ending has lasted `retry_for`, `append` raises in callbacks. Every node that got an id is still saved and handed over. The error fails the
process, except at SIGTERM, which asked for the stop.

**Cost.** Callbacks with more than `retry_for` of appending left at exit fail loudly, unless the program calls `close`. A pool waits that long for an endless
chain.

**Test.** `test_callbacks_that_append_without_end_let_their_process_end`; the script `callback_chain_outlives_sigterm`.

**On the way.** Dropping late callbacks would lose hand-overs, and would not end one callback that loops.
