# The slow twin of a slot hid a failover from its owner

- **Found by** the tester of the core, a model.
- **Showed as** up to 44 appends that were sent after a failover and acknowledged, and that nobody could read.
- **Cause.** A commit looked for the two slots before it, since only one write should be on its way. But a slot whose write was raced can land a second time, in the replica. With the next slot there too, every later look passed.
  The owner even saw that its record of the log's end had gone back, made the same look, and wrote the record again.
- **Fix.** The look reaches back past the slots that may land again, by up to four (`lsm/continuity.rs`). An owner that finds its record behind what it has written looks for every slot since (`ingest/end.rs`).
  The second holds for any number of twins. The first is for a record that is on its way too, and so does not go back.
- **Cost.** One more read in a commit for each such slot. A record that is lost or damaged costs one read for each of its owner's unmerged slots.
- **Left.** Five slots in a row that all land twice, together with the record of the slot before them. The tree is then `corrupt`. Twins can also leave more strays than `verify --repair` sets aside, which matters only if the record cannot show them to be strays.
- **Tests.** `slots_that_land_twice_hide_no_failover_from_their_owner`; the script `slow_twin_of_a_slot_hides_a_failover`.
