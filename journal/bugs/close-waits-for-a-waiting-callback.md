# `close` waits without limit for a waiting callback

**Found by:** the tester of the Python client's fixes, a model, by reading.

**How it showed.** A callback appended a node in an outage and waited for its future. `close` never gave up.

**Cause.** The wait for callbacks has no limit, and did not notice new nodes.

**Fix.** It goes back to waiting for nodes as soon as there is a new one.

**Cost.** None.

**Test.** `test_close_gives_up_on_a_node_that_a_callback_waits_for`.
