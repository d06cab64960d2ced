# The Python writer saves nothing on a slow uplink

**Found by:** the tester of the clients, a model.

**How it showed.** At 300 KB/s eight batches shared the link, were all refused as too slow, and started over together.

**Cause.** Only `overloaded` held later batches back.

**Fix.** After any setback only the oldest batch is sent again. Each one that is saved within 10 s lets one more go. This replaces the rule for `overloaded`.

**Cost.** After a failover, a window of eight is sent again in four rounds and not in one.

**Test.** `test_batches_that_fail_together_on_a_narrow_link_go_one_by_one`. In the script `slow_uplink_saves_nothing`, Python saved 25,677 nodes in 100 s.
