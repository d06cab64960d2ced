# One old key voided true records

**Found by** a tester of the log's fixes, a model. [The fix for late records](late-record-corrupts-a-sound-copy.md) had caused it.

**Showed.** After one of two stores failed over, a backup exited with 0 and had 5 of 43 acknowledged nodes. With one store, a record that was undone hid the later loss of a slot.

**Cause.** A record counted as late whenever another key was older than it says. But a key can go back alone. The writer looks only for its slots, so it rightly goes on acknowledging.

**Fix.** Such a record is a blank only if the last slot that was confirmed before it is missing too.

**Left.** The short backup also has an older cause, and its script stays open: `omits` trusts a record that has gone back over later slots. A key that goes back, together with the loss of every copy of just that slot, still voids the record.

**Tests.** `recovery/backup_after_one_stores_failover_is_short` and `log/lost_record_voids_the_later_ones`. It has no story yet.
