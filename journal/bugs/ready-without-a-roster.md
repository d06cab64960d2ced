# A node was ready although no stream could be opened

**Found by** a tester, a model, with `roster_at_a_limit_on_versions_stops_a_restart`.

**Cause.** The store answered 500 at its limit on versions, so the roster never moved to its next key. A new node waited 8 s for a seat, and then called itself ready without one.

**Fix.** The roster also moves if its key fails with 500 for two deadlines while the store takes other writes. An ingest node that has never had a seat is not ready while the roster stands still.

**Cost.** Such a move takes about 15 s. A witness that meets the same 500 still does not move.

**Test.** `readiness::an_ingest_node_is_ready_only_with_a_roster_that_can_be_written`.
