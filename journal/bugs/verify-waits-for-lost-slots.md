# `verify` never ended after a builder had taken slots that a restore had lost

- **Found by** the simulation's seed 3000000000781.
- **Showed as** `unavailable: … has no slot 6` from every `verify`, with or without `--repair`, until the partition's log had grown that far.
- **Cause.** After a failover that failed no request, the levels' manifest counted slots as taken that the copy lacked. `verify` read the marks of all that were taken.
- **Fix.** It reads them only up to the log's proven end.
- **Left.** New appends in those slots get their spans only from `verify --repair`, as the levels may need after any such failover.
- **Test.** `verify_ends_although_the_levels_have_taken_slots_that_a_restore_has_lost`.
