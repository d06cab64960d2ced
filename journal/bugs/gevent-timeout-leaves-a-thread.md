# `gevent.Timeout` leaves a query's thread and socket

**Found by:** the tester of the clients' fixes, a model.

**How it showed.** Sixty timeouts left sixty threads.

**Cause.** In the [new design](../python-under-gevent.md) a thread makes the request, and did not learn that its caller had left.

**Fix.** It looks at that in each silence.

**Cost.** Idle connections to that node are dropped, as after any timeout.

**Tests.** `test_a_timeout_ends_its_querys_thread`.
