# The Python writer saves nothing on a slow uplink

**Found by:** the tester of the clients, a model.

**How it showed.** At 300 KB/s eight batches shared the link, all failed, and started over together.

**Cause.** Only `overloaded` held later batches back. Also, a connection that had timed out was closed in the usual way, so the kernel went on
sending its buffer over the same link.

**Fix.** After a setback only the oldest batch is sent. Each one that is saved within 10 s lets one more go. A connection that times out is reset.

**Cost.** After a failover, a window of eight is sent again in four rounds and not in one.

**Test.** `test_batches_that_fail_together_on_a_narrow_link_go_one_by_one` and `test_an_upload_that_times_out_stops_taking_the_link`; the Python half of the
script `slow_uplink_saves_nothing`.

**On the way.** Holding back only the retries satisfied the script, but the first batch took 39 s, which is past the default `retry_for`. With the reset, and
with first tries held back too, it took 17 s, and later ones at most 14 s.
