# A node that a destructor appends while Python shuts down is lost

**Found by:** the tester of the clients, a model.

**How it showed.** The `append` stalled for `retry_for` on a healthy cluster, and the status was 1.

**Cause.** It waited for the senders, which are daemon threads and never run again by then.

**Fix.** The caller sends the batch itself. `sys.modules` is empty by then, so the libraries that were loaded at the exit hook are put back.

**Cost.** Those modules live a little longer. Such a batch is not halved for a proxy that finds it too large.

**Tests.** `test_a_node_that_is_appended_while_python_shuts_down_is_saved_or_fails_the_program`; the script `append_at_teardown_stalls_and_is_lost`.

**On the way.** Without the libraries the node was saved, but its reply could not be read, since Python's own code imports inside functions.
