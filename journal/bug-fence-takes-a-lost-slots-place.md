# A fence that lands in a lost slot's place hides the loss (open)

- **Found by** a sweep of new seeds (2000000000224).
- **Shows as** a token that is refused as after a restore. The nodes of the slot were acknowledged, and are gone with no error.
- **Cause.** A contender sends its fence, the owner wins that slot and acknowledges it, something deletes the slot, and then the fence arrives. The record of the log's end still covers the slot, but is of an epoch that the log has left, so it counts as a stray.
- **Tried.** Nothing. A record that a failover has overtaken leaves the same store, so to call this `corrupt` would call those copies so too.
- **Test.** `a_fence_that_lands_in_a_lost_slots_place_hides_no_loss` is expected to fail.
