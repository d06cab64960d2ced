# After the store's clock is set back, nothing merges a log

**Found by:** the tester of the core's record of calls, a model.

**How it showed.** The store's clock was a day ahead while a partition made a full run, and was then put right. After 2,047 more appends the partition answered 429, beside an idle compact node.

**Cause.** The keeper leaves a busy log to its owner while the last full run is young, and an age below zero read as zero. So the run stayed young for a day, and an owner under 1.7 GiB merges nothing.

**Fix.** That decision uses the distance between the two times, so a run counts as young for at most twice as long, whatever the clocks do. The other uses of an age were read: two are lags that are only shown, one is a guess at how many slots to probe, and the levels' builder adds its own monotonic time.

**Cost.** None.

**Test.** The script `store_clock_set_back_stops_merges`.
