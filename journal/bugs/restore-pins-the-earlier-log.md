# A restore over a lost descriptor kept a log from being collected

- **Found by** a tester of recovery, a model.
- **Showed as** slots of other trees that stayed for good.
- **Cause.** The restore took the name for free. The earlier tree's manifests stayed open, and nothing led to them any more.
- **Fix.** It drops that tree as `rootline drop` would, once the backup's files are copied. So a backup that cannot be read destroys nothing. Only a restore that takes over another snapshot's claim drops it sooner, since that replaces the descriptor too.
- **Not chosen.** To refuse. The error for a lost descriptor has always advised a restore.
- **Cost.** Such a restore takes 12 to 18 s longer, and the earlier tree's files and records of copies are deleted.
- **Test.** The script `recovery/restore_over_a_lost_descriptor_pins_the_log`.
