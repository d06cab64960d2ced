# A second `close` hides a loss

**Found by:** the tester of the clients, a model.

**How it showed.** `close` raised in an outage, and the next `close` returned with 1 of 1,001 nodes saved.

**Cause.** The first call stopped the writer however it ended, and a stopped writer skipped the wait.

**Fix.** Every `close` waits for the stream's end to be durable. One that fails stops nothing, so its retryable error is true: the next call can succeed.

**Cost.** After a `close` that timed out, the writer goes on sending until it is collected. `Tree.seal` still settles what is saved.

**Test.** `test_a_close_returns_only_once_the_nodes_are_saved_however_often_it_is_called`; the script `second_close_hides_the_loss`.
