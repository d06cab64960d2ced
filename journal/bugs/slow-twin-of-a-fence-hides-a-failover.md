# The slow twin of a fence hid a failover from the new owner

- **Found by** a tester of the fixes to the log, a model.
- **Showed as** 3 to 12 appends that were sent after a failover and acknowledged, in a partition that was then `corrupt`. The replica lacked the old owner's last slot, and the fence and the first commit landed in it.
- **Cause.** A commit [looks back past the slots that may land twice](slow-twin-of-a-slot-hides-a-failover.md), but only the log counted their attempts, and it begins after the fence.
  An owner that found the record of the log's end behind looked no further back than its fence either, and raised the record over the hole.
- **Fix.** `Partition::write_slot`, which every slot passes, keeps the attempts (`lsm/continuity.rs`). An owner that finds a record which ends before its fence looks for every slot from there (`ingest/end.rs`).
  The second keeps the record off the hole. The first is for an old owner that had not recorded its last slot, so that the record does not go back.
- **Rejected.** To count every fence as one that may land again adds a read to each takeover.
- **Cost.** One more read, if the fence was sent twice. After an owner that left slots unrecorded, the first record waits one round for a read of each.
- **Left.** A new owner knows nothing of its predecessor's attempts. Only a record that goes back shows a loss behind those twins.
- **Tests.** `a_fence_that_lands_twice_hides_no_failover_from_the_new_owner`; the script `slow_twin_of_a_fence_hides_a_failover`.
