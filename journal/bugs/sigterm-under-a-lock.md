# SIGTERM under a lock stalls the callbacks

**Found by:** the tester of the Python client's fixes, a model.

**How it showed.** The signal found the main thread holding a lock that a callback needed. The pool's end took `retry_for`, and the hand-over was lost.

**Cause.** The handler saved on the main thread, on top of the frame with the lock.

**Fix.** The thread that stood by for a missed signal now always does the saving. The handler waits 1 s for it, and then lets the main thread go on.

**Cost.** A worker's own code runs on while a slow saving lasts. Its appends then return only once they are saved.

**Test.** `test_a_callback_gets_a_lock_that_sigterm_finds_held`; the script `sigterm_under_a_lock_stalls_callbacks`.
