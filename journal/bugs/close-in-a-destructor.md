# `close` in a destructor lost nodes with status 0

**Found by:** a tester of the clients, a model.

**How it showed.** A generator held `with tree.writer()`, and its caller left the loop in an outage. No node was saved, and the status was 0.

**Cause.** As [in an exit hook](close-in-an-exit-hook.md): the error counted as told, but Python only prints it.

**Fix.** An error tells nobody if a `__del__` or a `weakref.finalize` is on the stack, or a generator is being closed.

**Not taken.** `sys.unraisablehook` would know exactly, but programs and test runners replace it.

**What is left.** The same tester found places that no frame gives away: `__del__ = close`, a collected file object's `close`, a weak reference's callback, and a task that `asyncio.run` cancels.
Their frames are those of an ordinary call, whose caller may handle the error, and a file object's error does not even reach `sys.unraisablehook`. `close_in_other_destructors_hides_the_loss` is expected to fail.

**Cost.** The status is 1 even if the destructor catches the error, or the caller of a generator's `close` does.

**Tests.** `test_an_error_in_a_destructor_tells_nobody`; the script `close_in_a_destructor_hides_the_loss`.
