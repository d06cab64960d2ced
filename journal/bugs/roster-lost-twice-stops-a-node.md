# A roster that is lost twice stops its coordinator

- **Found by** seed 2000720005165, in the release's last sweep. **It is open.**
- **Showed as** a coordinator that exited with "the object store has lost a write to members/roster". No data was lost, and no answer was wrong.
- **Cause.** Whoever finds the roster gone writes it again, with a version 2^32 past the last that it knows. The roster was lost twice in three seconds. The second time a cut-off member wrote it, which had not heard of the first. So its version was below the coordinator's, which is what a rollback looks like.
- **Not tried.** To number such a roster by the clock, as a rebuilt manifest is.
- **Test.** `a_roster_that_is_lost_twice_and_then_written_by_a_member_that_was_cut_off_stops_nobody`, which is expected to fail.
