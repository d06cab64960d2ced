# One lost batch holds all forwarded appends (open)

- **Found by** a tester of the fixes, a model.
- **Shows as.** One silent connection under a forwarded batch of over 1 MiB holds other writers' appends for 14 s, or has them refused.
- **Cause,** as its finder read it. A regression of 0c2be7d. Nothing takes a large batch for lost.
- **Tried.** Nothing yet.
- **Test.** The script `one_lost_batch_holds_all_forwarded_appends` is expected to fail.
