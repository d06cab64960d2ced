# Slow connections forward one batch at a time (open)

- **Found by** a tester of the fixes, a model.
- **Shows as.** If one connection between nodes needs over 2 s for a batch, batches are forwarded one at a time however wide the link is, and many get 503.
- **Cause,** as its finder read it. A regression of 0c2be7d. The width grows only after an arrival within 2 s.
- **Tried.** Nothing yet.
- **Test.** The script `slow_connections_forward_one_batch_at_a_time` is expected to fail.
