# Some waits let a node linger

**Found by:** a tester of the clients, a model.

**How it showed.** With a long `linger`, a hand-over between two writers of one process raised `ParentPending` or lost nodes at the exit. `futures.wait`, `as_completed` and `asyncio.wrap_future` waited it out.

**Cause.** Only `result`, `await` and a writer's own waits hurried a batch.

**Fix.** An append that waits for a parent hurries the writer that holds it. A future hurries its node when it gets a waiter, or the callback of asyncio.

**Cost.** Such a parent goes in a smaller batch. One in another process still lingers.

**Tests.** The last two of `test_handing_over.py`. The scripts are `hand_over_waits_for_a_lingering_parent` and `waiting_for_futures_lets_them_linger`.

**On the way.** `test_a_writer_can_linger_for_ever` used `futures.wait` to see that nothing was sent. It now sleeps as long.
