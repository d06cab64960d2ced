# A restore over a lost descriptor kept a log from being collected

- **Found by** a tester of recovery, a model.
- **Showed as** slots of other trees that stayed for good.
- **Cause.** The restore took the name for free. The earlier tree's manifests stayed open, and nothing led to them any more.
- **Tried.** In bf258dea it dropped that tree as `rootline drop` would, once the backup's files are copied. So a backup that cannot be read destroys nothing. Only a restore that takes over another snapshot's claim drops it sooner, since that replaces the descriptor too.
- **Not chosen.** To refuse. The error for a lost descriptor has always advised a restore.
- **Undone.** That deleted the only copy of every append since the backup, because one object was absent and with no word from the operator. A pinned log is the smaller harm. Closing the earlier tree's manifests would free its unmerged slots, so a fix must merge them first.
- **Weighed again.** A refusal would leave a drop as the only way on in that store, which deletes what the restore keeps. It would also break the advice of 0.8.0's error, which `stored/restore_over_a_lost_descriptor_ends_nodes` follows. Refusing only if the earlier tree has unmerged slots does the same, since that tree has some.
- **Test.** The script `recovery/restore_over_a_lost_descriptor_pins_the_log`, which is expected to fail.
