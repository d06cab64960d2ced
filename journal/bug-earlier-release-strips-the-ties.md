# Earlier release strips the ties (open)

- **Found by** a tester of the fixes, a model.
- **Shows as.** An earlier release drops all the ties of a manifest that it writes for any reason, also in a backup.
- **Cause,** as its finder read it. An earlier release writes a manifest without the bytes that it passed over.
- **Tried.** Nothing yet.
- **Test.** The script `earlier_release_strips_the_ties` is expected to fail.
