# Dead owner keeps the work beside a cut off peer (open)

- **Found by** a tester of the fixes, a model.
- **Shows as.** If an ingest node dies while the coordinator cannot call its only peer, appends stop for up to a minute.
- **Cause,** as its finder read it. `last_resorts` takes the seat that was suspended last.
- **Tried.** Nothing yet.
- **Test.** The script `dead_owner_keeps_the_work_beside_a_cut_off_peer` is expected to fail.
