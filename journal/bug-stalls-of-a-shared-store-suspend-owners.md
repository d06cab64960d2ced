# Stalls of a shared store suspend owners (open)

- **Found by** a tester of the fixes, a model.
- **Shows as.** A store that stalls some requests of all nodes alike gets sound owners suspended.
- **Cause,** as its finder read it. A regression of 89b7aea. A trial sends one upload and no copy.
- **Tried.** Nothing yet.
- **Test.** The script `stalls_of_a_shared_store_suspend_owners` is expected to fail.
