# Wrong address takes the work from a cut off owner (open)

- **Found by** a tester of the fixes, a model.
- **Shows as.** An ingest node with a wrong `--advertise` keeps the work from one that restarts while only the coordinator cannot call it.
- **Cause,** as its finder read it. A regression of e615c68. `is_last_hope` seats a node that nobody can reach.
- **Tried.** Nothing yet.
- **Test.** The script `wrong_address_takes_the_work_from_a_cut_off_owner` is expected to fail.
