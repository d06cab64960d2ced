# A node was ready although no stream could be opened

**Found by** a tester, a model, with `roster_at_a_limit_on_versions_stops_a_restart`.

**Cause.** The store answered 500 at its limit on versions, so the roster never moved to its next key. A new node waited 8 s for a seat, and then called itself ready without one.

**Fix.** An ingest node that has never had a seat is not ready while the roster stands still.

**What failed.** I also moved the roster when its key failed with 500 for two deadlines while a probe passed. Streams then opened again after about 15 s. But in an outage of all writes, the probe held the roster's writer up, and seed 1 of `stalls::a_slot_is_not_repeated_into_a_copy_that_lacks_its_parents` then left a refused child without its parent in the older copy. I did not trace whether the delay or only the shifted history did that, and took the move out. So such a store still needs its old versions removed.

**Test.** `readiness::an_ingest_node_is_ready_only_with_a_roster_that_can_be_written`.
