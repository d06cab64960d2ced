# `result()` in a callback hangs

**Found by:** the tester of the clients, a model.

**How it showed.** The wait never ended, and neither did `close`.

**Cause.** The thread that ran callbacks was also the only one that completed futures.

**Fix.** `result` asks the writer itself, and a second thread completes futures for `concurrent.futures.wait`.

**Cost.** A thread more. The callbacks of a cancelled future run when its node is saved, and not at once.

**Test.** `test_a_callback_can_wait_for_another_future`; the script `result_in_a_callback_hangs`.
