# A failing compact node, or an owner that could not upload, kept its jobs while appends got 429

- **Found by** the tester of the core, a model.
- **Showed as** 429 for good at 96 runs beside a compact node whose reads were garbled, and for 112 s at a time beside a sound one when the owner's uploads were refused.
- **Cause.** A claim's age was that of its id, and a job that failed was claimed anew in the swap that gave it up. Only an owner revoked, only a compact node's claims, and it claimed the log's merge a turn later.
- **Fix.** `compact/standing.rs` times a job by its holder and its work. The owner takes over any that is overdue and holds up appends, and the keeper any such of an owner's, in one swap.
  A node that loses a job rests. It waits eight times as long to take that job back, or two slow nodes would pass it back and forth for ever.
- **Cost.** An owner's merge that is merely slower than 14 s is begun again by the keeper. If that keeper cannot finish, the owner takes it back only after 112 s.
- **Tests.** `appends_go_on_when_each_job_of_a_compact_node_fails_at_once`, `appends_go_on_when_only_the_owners_uploads_fail`, `a_merge_that_is_slow_on_every_node_is_not_passed_back_and_forth`;
  the scripts `failing_compactor_keeps_the_archive` and `owner_that_cannot_upload_stops_appends`.
