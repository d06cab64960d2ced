# A commit outlived its parent in a restore

- **Found by** the project's own journal, and shown by the script `commit_outlives_its_parent_in_a_restore`.
- **Showed as** a node in counts, searches and exports whose parent the store lacked. Its path was `corrupt` for good.
- **Cause.** The commit was on its way at a failover. The copy had the slot before it, and lacked the parent's slot in another log.
- **The wrong guess.** "No writer can prevent it, since a write is conditional only on its own key." But a slot joins the log only if the slot before it is there, which is a condition on another key.
- **Fix.** The child waits for a footing (`ingest/footing.rs`): a slot of its own log that was sent after the parent's commit, and a look for the parent after that has landed. If the failover comes before
  the look, the look fails. If it comes later, the footing is in the old store, after the parent, so a copy without the parent makes the child's slot a stray. No orphan enters a log, so readers, merges and formats are as they were.
  Caches keep the time since which a block is known to be committed, and peers send it as an age, after the fields that 0.5.0 reads. A parent from the store or from a node of 0.5.0 counts as new.
- **Repeated writes.** A second attempt at the footing could land in the copy and close the gap. So a slot counts only when the store has refused all its other attempts, or when four more have followed it, without which a store that fails every first attempt would stop all forks.
- **Cost.** None for a parent that is older than the log's last slot. Otherwise a wait for one slot, which on a quiet log is an empty one with its record, and a second look. In the simulation with S3's latencies, a ring of writers that each fork from
  the last acknowledged batch of another has a mean of 258 ms, where it had 213: `a_parent_that_was_just_acknowledged_adds_little_to_an_acknowledgement` keeps the old bound, and is expected to fail. With parents from two turns before, the mean stays at about 240. No rate was measured on real processes.
- **What did not win that back.** Holding the next slot for the second looks, by 20 or 40 ms; waiting for the footing before the first look; leaving the wait out of the pace. Each gave 259 to 294 ms.
- **Rejected on paper.** Readers that judge a log's last slots. They would need lookups in every question, merge and takeover, and could only answer `corrupt`.
- **Left.** One of several stores that goes back alone can lose any parent, however old. Five footings in a row that each land twice. Ages rest on clocks whose rates differ by less than 1.5%. All three now give `corrupt`, by the [ties](copy-synced-over-the-prefix.md).
- **Tests.** `no_commit_that_a_restore_overtakes_outlives_its_parent`, `a_slot_that_may_land_a_second_time_gives_a_child_no_footing`, `only_a_parent_that_is_younger_than_the_logs_last_slot_costs_a_slot`; the script.
