# Forwarded batches waited for each other in an upgrade

- **Found by** a tester of the fixes, a model.
- **Showed as** seconds for each of a writer's batches that overtook each other, while a new node forwarded them to an owner of 0.5.1.
- **Cause.** A regression of 0c2be7d. An old owner sends its head last, so a batch that waited there for its predecessor filled the width, and the predecessor was not sent.
- **Fix.** Old owners answer a [sample](slow-connections-forward-one-batch-at-a-time.md) at once, which widens past the batches that they keep. So does it when their commits are slow.
- **Cost.** The predecessor waits for 0.2 s and a few round trips.
- **Tests.** `a_batch_is_not_held_back_by_those_that_overtook_it_on_the_way_to_an_old_owner`; the script `forwarded_batches_wait_for_each_other_in_an_upgrade`.
