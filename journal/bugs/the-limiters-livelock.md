# A thousand light trees lock a compact node

**Found by** a tester of load, a model. Script: `load/many_light_trees_lock_a_compact_node`.

**How it showed.** With no fault, a compact node burned 1.5 cores and had made one merge 213 s after the last append.

**Cause.** Each of 1,000 partitions queued 256 reads. Every waiter woke twice a second and scanned the unclaimed grants, so a turn of the scheduler took over 500 ms. A grant that is not claimed in that time is taken back, and so every grant was.

**Fix.**
- A waiter that is polled late takes its room back from one that has not claimed its own. So somebody always gets in.
- The waiters' pauses grow with their number, and old grants are found without a scan.
- `log/slot_turns.rs` bounds the slots that all of a node's partitions read at once. That is the one place where merges, takeovers and queries all pass. It has no deadline, so nothing is given up and queued again.

**Not done.** The script proposes never to take a grant back. But a reply's later parts are not polled while its client is slow, and would hold the link. One timer for each limiter needs a task of its own, since the waiter that holds the timer may be such a part. A bound on visits or on takeovers would let a few that hang keep all others out.

**Cost.** A reader that is over eight slots behind may wait for others that are.

**Tests.** The three in `base/limiter.rs`.
