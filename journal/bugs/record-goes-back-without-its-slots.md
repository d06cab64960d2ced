# A record that had gone back with one store hid acknowledged slots

- **Found by** a tester of the log's fixes, a model.
- **Showed as** a backup that exited with 0 and lacked acknowledged appends, after one of two stores had failed over. Three runs of eight were hit, as the keys' hashes fell.
- **Cause.** A record with all its keys counted as proof that nothing later was acknowledged. That holds only if it goes back together with the slots. With several stores its keys lie anywhere, and each slot keeps a copy in another store. A backup leaves out a slot with one copy that no record covers.
- **The same mistake.** Of two stores, one has a slot's first key and its third. If it lost such a slot with the record, every reader took the gap for the log's end, the later slots for late ones, and the collector would have deleted them. `verify` also took acknowledged slots with one copy for half-written ones.
- **Fix.** With several stores no record counts as whole, so slots and fences vouch as they do when a key is lost. A backup leaves a slot out only if the record is whole and no later slot vouches for it. That also covers one store in which a key goes back.
- **Wrong guess.** The finder's reading, that later slots should overrule the record, is not enough. Nothing but the record vouches for the last slot.
- **Not chosen.** To keep all of a record's keys in one store needs a new format, and that store can go back too.
- **Cost.** Only with several stores. If all go back and a slot lands late, the tree is `corrupt` until `recover`, since the case above has the same bytes. And a backup takes a dead writer's half-written slot, so if that one copy is lost before any node reads the log, [later backups need a new prefix](backup-of-half-a-slot.md).
- **A bug of the fix.** A tester, a model, showed that last cost on real stores. A half-written last slot has the bytes of an acknowledged one whose other copy went back with its record, so no reader can tell them apart. With several stores a backup now writes the second copy, as a node does. The cost stays only where it may not write, and it then tries for up to 10 s. The tests are `a_backup_makes_a_half_written_slot_last_if_it_may_write` and `log/backup_of_half_a_slot_on_two_stores`.
- **Tests.** `one_store_back::a_backup_holds_the_appends_whose_record_has_gone_back`, `a_slot_that_lay_in_that_store_alone_does_not_hide_the_later_ones`, `older_records::a_backup_holds_a_slot_with_one_copy_that_only_later_slots_vouch_for`; the script `recovery/backup_after_one_stores_failover_is_short`.
