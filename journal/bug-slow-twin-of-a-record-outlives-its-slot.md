# Slow twin of a record outlives its slot (open)

- **Found by** a tester of the fixes, a model.
- **Shows as.** If a slow write of a log's end was raced by a copy, and then reaches a replica from just before its slot, the tree is `corrupt` until that record is deleted.
- **Cause,** as its finder read it. A copy of the slow write wins, so the owner lets the slot go before the slow one lands.
- **Tried.** Nothing yet.
- **Test.** The script `slow_twin_of_a_record_outlives_its_slot` is expected to fail.
