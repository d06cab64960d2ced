# Forwarded batches wait for each other in an upgrade (open)

- **Found by** a tester of the fixes, a model.
- **Shows as.** While a new node forwards to an owner of 0.5.1, a writer's batches that overtake each other take seconds each.
- **Cause,** as its finder read it. A regression of 0c2be7d. An old owner sends its head last, so a batch that waits there for its predecessor fills the width.
- **Tried.** Nothing yet.
- **Test.** The script `forwarded_batches_wait_for_each_other_in_an_upgrade` is expected to fail.
