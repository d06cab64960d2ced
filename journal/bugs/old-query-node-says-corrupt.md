# An old query node called a sound tree corrupt

- **Found in** the project's own journal.
- **Showed as** a final 500 `corrupt` from a query node that was left running beside new writers (`old_query_node_says_corrupt`).
- **Cause.** Released programs report a newer format as damage, and nothing enforced that query nodes are replaced first.
- **Fix.** A released program cannot be changed. So a starting ingest or compact node probes the roster's query nodes in the old messages, and waits while one answers (`cluster/upgrade.rs`).
  A copy's roster names the original's nodes, which must not hold a staging cluster up. So the wait ends after 10 s unless an old node is seen to write this roster, or to follow its coordinator.
- **Cost.** An upgrade in the wrong order takes no appends until the old query nodes are gone. Each start of a writer reads the roster once more, and waits up to 1.5 s for a query node that is silent.
- **Left.** An old query node that is frozen just then, has lost its seat, or is started later, still says `corrupt`. It gives no wrong path.
- **Test.** `a_writer_waits_for_an_old_query_node_unless_its_store_is_only_a_copy`.
