# Hand-overs vanish at `exec`

**Found by:** the tester of the Python client's fixes, a model.

**How it showed.** 57 to 879 of 2,000 arrived, with status 0.

**Cause.** The queues were flushed by closing them, which was left out for `exec` since it may fail and come back.

**Fix.** The flush waits until each queue's thread is idle and closes nothing, so every abrupt end uses it.

**Cost.** It reads private fields of `multiprocessing`.

**Test.** `test_hand_overs_survive_an_exec_and_queues_survive_one_that_fails`; the script `hand_overs_vanish_at_exec`.

**On the way.** The first version found the threads by name, and so would have waited for a queue after `cancel_join_thread`.
