# `close` in an exit hook loses nodes with status 0

**Found by:** the tester of the Python client's fixes, a model.

**How it showed.** With `atexit.register(w.close)` in an outage, no node was saved and the status was 0.

**Cause.** An error that `close` raised counted as told, but Python only prints what a hook raises.

**Fix.** An error on the main thread after its end tells nobody, so the client's own hook reports the loss.

**Cost.** The status is 1 even if the hook catches the error, and the exit waits for `retry_for` a second time.

**Test.** `test_an_error_in_an_exit_hook_tells_nobody`; the script `close_in_an_exit_hook_ends_with_0`.
