# Futures hang after `close` has given up

**Found by:** the tester of the Python client's fixes, a model.

**How it showed.** In a lasting outage a thread in `result()` waited for ever, and so did the process. It came with [the writer without
locks](../python-writer-without-locks.md).

**Cause.** A `close` that timed out no longer ended the writer, so that it could be repeated, and nothing else ended the futures.

**Fix.** From then on the futures of unsaved nodes give that error. Sending goes on.

**Cost.** Their callbacks run with the error. If a repeated `close` then saves the nodes, it raises `CallbackFailed` where a callback passed the error on, since
that hand-over was missed.

**Test.** `test_futures_end_when_close_gives_up_and_a_missed_hand_over_is_not_forgotten`; the script `futures_hang_after_close_gave_up`.
