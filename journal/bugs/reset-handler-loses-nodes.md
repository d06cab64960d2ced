# A worker loses its nodes once its SIGTERM handler is reset

**Found by:** an earlier tester of the clients' fixes, a model.

**How it showed.** An asyncio loop in a worker had handled SIGTERM and closed. The pool's end then killed the worker with unsaved nodes, and the program ended
with 0.

**Cause.** The client looked at the handler only when a writer opened. A closing loop sets the default, and also clears the wake-up descriptor.

**Fix.** The two calls that change those are wrapped. While a worker has an open writer, asking for the default gives the client's handler, which saves and then
dies by the signal. A handler of the program's own takes the client's descriptor away, so that its signal is not taken for the client's.

**Cost.** Two more wrappers from `import rootline` on, one of them in the private `_signal`. C code that resets the handler is not seen, and a program's own
handler that kills the process outright saves nothing.

**Test.** `test_sigterm_saves_after_the_program_has_put_the_default_back`, `test_a_handler_that_puts_the_default_back_keeps_its_signal`.

**On the way.** A note for every batch of every worker would only report the loss, and would fail programs that outlive a crashed worker and `seal` its stream.
The first try raised in the loop's `close`, which closes its descriptor before it resets the handler.

Under load, 34 programs ran pools with asyncio and uvloop while ingest nodes and the store were frozen in turn. Each saved its 18,000 nodes and ended with 0.
A first run hung: uvloop leaves a handler that was not removed in place when it closes, also without the client, so that worker ignores SIGTERM.
