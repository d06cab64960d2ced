# A fence that landed in a lost slot's place hid the loss

- **Found by** a sweep of new seeds (2000000000224, which has had another history since).
- **Showed as** a token that was refused as after a restore. The nodes of the slot were acknowledged, and were gone with no error.
- **Cause.** A contender sends its fence, the owner wins that slot and acknowledges it, something deletes the slot, and then the fence arrives. The record of the log's end still covered the slot, but was of an epoch that the log had left, so it counted as a stray.
  The new owner then replaced the record, and the old owner's later slots too.
- **The same mistake elsewhere,** found by a model that read the code: a replaced owner's commit lands in the place of the first of two fences. All later slots and the record counted as strays, and acknowledged nodes got `unknown_node`.
- **Fix.** Only its writer's witness makes a record a stray. Every proof of a log's end compares the record's epoch with the log's, and gives `corrupt` where they differ.
  A writer makes the same check after its fence, before it replaces another owner's record, and before it replaces a stray.
- **What cannot be done.** A record that a failover overtakes, while a new owner's fence lands in the copy, leaves the same store. That copy is now `corrupt` until the record is deleted, as it [already was](record-overtaken-by-a-failover.md) without the fence.
  The record is conditional, so it must land before the new owner's first one.
- **Cost.** That case, and one read before a stray is replaced. A takeover makes no more requests: the read of the record has moved there from its first commit.
- **Left.** If the slot is deleted before its record lands, the new owner may have written commits, which are never acknowledged. Once the slot is put back, `verify --repair` has to set those aside.
- **Tests.** `a_fence_that_lands_in_a_lost_slots_place_hides_no_loss`, `a_fence_in_a_lost_slots_place_is_neither_built_on_nor_merged`, `a_new_owner_keeps_the_record_of_the_slot_whose_place_its_fence_has_taken`, `a_commit_in_the_place_of_the_first_of_two_fences_hides_no_loss`.
