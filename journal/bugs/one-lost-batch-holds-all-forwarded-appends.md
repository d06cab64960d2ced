# One lost batch held all forwarded appends

- **Found by** a tester of the fixes, a model.
- **Showed as** other writers' appends that waited for 14 s, or were refused, behind one silent connection under a forwarded batch of over 1 MiB.
- **Cause.** A regression of 0c2be7d. A lost batch filled the width until it was given up, and nothing else could show that the link was free.
- **Fix.** A [sample](slow-connections-forward-one-batch-at-a-time.md) shows it, and widens past the lost bytes.
- **Cost.** The next batch waits for 0.2 s and a round trip.
- **Tests.** `lost_batches_of_any_size_and_number_hold_the_next_for_under_a_second`; the script `one_lost_batch_holds_all_forwarded_appends`.
