# Hand-overs at exit vanish

**Found by:** the tester of the clients, a model.

**How it showed.** A worker's last callbacks put ids into a `multiprocessing` queue, and they never arrived.

**Cause.** The nodes were saved in the wrapper of `os._exit`, after `multiprocessing` had ended the queue's thread.

**Fix.** A finalizer that comes before the queues' own saves the nodes and runs the callbacks. If callbacks run at a worker's SIGTERM or `os._exit`, the
finalizers are run afterwards, for up to 5 s; past that the worker reports a loss. So does one whose callback does not return.

**Cost.** It uses `multiprocessing.util`, which is not documented.

**Test.** `test_the_last_hand_overs_reach_their_queue`, for three start methods and three endings; the script `hand_overs_at_exit_vanish`.
