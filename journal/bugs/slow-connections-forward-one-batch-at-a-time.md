# Slow connections forwarded one batch at a time

- **Found by** a tester of the fixes, a model.
- **Showed as** batches forwarded one at a time, and many 503s, if one connection between nodes needed over 2 s for a batch, however wide the link was.
- **Cause.** A regression of [paced forwards](all-begun-at-once-on-a-slow-link.md), 0c2be7d. The width grew only after an arrival within 2 s. A late arrival was taken for a full link, though it may as well mean a slow connection,
  [a lost batch](one-lost-batch-holds-all-forwarded-appends.md) or [an old owner](forwarded-batches-wait-for-each-other-in-an-upgrade.md).
- **Fix.** A batch that has waited for 0.2 s sends a sample: zeros, a sixteenth of a batch, which every release answers at once as unreadable. It gets the share of the link that one more batch would.
  If a batch would arrive within 10 s at that rate, the width grows by as much as keeps that true of a full link, and at most doubles.
- **What was rejected.** To widen after a wait alone: on a full link all batches are then begun before the first arrives. To widen by the rate of whole batches: with 5 s for each, sixteen need more rounds than they can wait for.
  To pace only after a failure: the first 28 s on a slow link would be wasted.
- **Cost.** On a full link a batch may take 10 s where it took 4 s, and samples take some of the link. After a late one the next waits for 1 s, and then up to 8 s. The first batch in line waits for its sample, for up to 0.6 s.
- **What is left.** If one connection needs over 10 s for a batch, or a round trip takes over 0.6 s, no sample is in time. Late batches then hold others back as before, and those get 503.
- **Tests.** `forwarded_batches_share_a_wide_link_whose_connections_are_slow`; the script `slow_connections_forward_one_batch_at_a_time`.
