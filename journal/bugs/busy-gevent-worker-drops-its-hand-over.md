# A busy worker under gevent drops its hand-over at SIGTERM

**Found by:** the tester of the clients' fixes, a model.

**How it showed.** If the commit took over a second, the callback never ran, and the program failed.

**Cause.** It waited for a hub that the main thread kept from running.

**Fix.** While the process ends, the real thread makes the call after a second.

**Cost.** That callback runs beside the main thread.

**Tests.** The script `busy_gevent_worker_drops_its_hand_over`.

**On the way.** I had tried a busy worker, but with a quick commit.
