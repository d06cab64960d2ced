# The slow twin of a record outlived its slot

- **Found by** a tester of the fixes, a model.
- **Showed as** a tree that was `corrupt` until the record of a log's end was deleted. A slow write of that record had been raced by a copy, and then reached a replica from just before its slot.
- **Cause.** The owner let a slot go at the first look after one attempt had won. The other was still on its way, and its condition held again in the replica.
- **Fix.** The attempts at a record are counted, as those at a slot are. The owner keeps the record's slots until each attempt is answered, or for 7 s, and looks again unless all others were refused (`ingest/put_back.rs`). Of later slots it keeps only the ties.
- **Rejected on paper.** To send no copies of a record. An attempt that fails and lands later does the same harm, and every stall would hold up acknowledgements.
- **Cost.** One read for each slot whose record had an attempt that failed, was given up or landed twice. Such slots take at most half of the memory for spare ones. A node that must stop waits for them, for up to 7 s, before it exits.
- **Left.** An attempt that lands over 7 s late, and the cases of [a record that is sent once](busy-owners-record-overtaken.md).
- **Tests.** `an_owner_puts_its_slot_back_for_a_record_that_lands_a_second_time`; the script `slow_twin_of_a_record_outlives_its_slot`.
