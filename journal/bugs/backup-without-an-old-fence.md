# A backup of a tree without an old fence succeeded

- **Found by** a tester, a model.
- **Shows as** a backup that exits with 0, and whose restored copy `verify` calls damaged.
- **Cause.** The backup copied the fences that a listing showed, and never checked that they follow one another.
- **Fix.** Before its commit it walks the chain of epochs in its own copies, with the code that `verify` uses. A gap fails the run and leaves the last snapshot as it is.
- **Rejected.** To write the missing fence anew: its id is known, but not its place, so sound tokens would be refused for good. To commit the snapshot and then fail: that replaces a sound backup by a damaged one.
- **Cost.** One read for each merged fence. A tree whose older fence is lost for good can no longer be backed up, and has to be copied.
- **Test.** `a_backup_fails_without_a_fence_until_that_is_put_back`.
