# A coordinator that could not write kept its place

- **Found by** a tester of the fixes, a model.
- **Showed as** no seat for a new ingest node while the coordinator's link lost all uploads over 100 bytes.
- **Cause.** After a failed write only reads of the roster were compared. The test of the store is smaller than a roster, and only ingest nodes held trials.
- **Fix**, in `membership/lead.rs`. If both it and another member can read the roster, the coordinator holds an owner's trial of the roster's size, against members of any role. If it is outdone, and no roster has been written meanwhile, it reports a wait for the store and is replaced.
- **Rejected on paper.** To have another member try the roster itself. That write would pass for the coordinator's sign of life.
- **Cost.** A small upload to each store after a failed write of the roster.
- **Not covered.** A store that refuses one node the roster's key alone, whatever the size.
- **Tests.** `a_coordinator_that_alone_cannot_upload_the_roster_is_replaced`; the script `coordinator_that_cannot_write_keeps_its_place`.
