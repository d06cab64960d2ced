# One old key voided true records

**Found by** a tester of the log's fixes, a model. [The fix for late records](late-record-corrupts-a-sound-copy.md) had caused it.

**Showed.** After one of two stores failed over, a backup exited with 0 and had 5 of 43 acknowledged nodes. With one store, a record that was undone hid the later loss of a slot.

**Cause.** A record counted as late whenever another key was older than it says. But a key can go back alone. The writer looks only for its slots, so it rightly goes on acknowledging.

**Fix.** Such a record is a blank only if the last slot that was confirmed before it is missing too.

**What that left.** The short backup also had [an older cause](record-goes-back-without-its-slots.md). And a key that went back, together with the loss of every copy of just that slot, still voided the record: the tree had 13 of 15 nodes, with no error.

**Second fix.** A copy that is old enough to lack another key's write lacks every slot from that write's last to the last confirmed one. So the record is a blank only if a listing has none of them.

**Not chosen.** To let a late record stand for the end that it replaced, which its `If-Match` proves. Two late writes to one key would then vouch for each other, and make a sound copy `corrupt`.

**Attacking the first fix.** If a record's predecessor and that one's slot have both landed late, the slot is there, the record counts, and the copy needs `recover`. That takes two records in a row before any look has failed. It is the safe side, so it stays.

**What no fix can do.** Let the newest key go back by two writes, and the last slot but one be lost. Those are the bytes of an older copy in which the last slot has landed late, and [that must be served](late-slot-corrupts-a-sound-copy.md). So it is with all the slots of the range above.

**Tests.** `older_records::the_later_keys_still_show_a_loss` for the first fix, and `they_also_show_the_loss_of_the_slot_before_the_last` for the second. `a_slot_that_is_lost_with_its_only_record_shows` is expected to fail. The script `log/lost_record_voids_the_later_ones`.
