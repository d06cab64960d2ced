# Slots that were put back behind a gap hid it

- **Found by** the tester of [the fix that caused it](busy-owners-record-overtaken.md), a model.
- **Showed as** appends that a successor acknowledged after a short failover and that were then `corrupt`, and as a repair that no longer mended the tree.
- **Cause.** An owner put back its commits although the copy lacked its fence, or a slot that it had not kept. That left more strays than readers look past.
- **Fix.** It puts back only slots that follow the store's log without a gap. Otherwise the tree is `corrupt` until the documented repair, as in 0.5.1. The fence is [now put back too](record-outlives-a-lost-fence.md).
- **Tests.** The scripts `successor_acknowledges_behind_a_hidden_hole` and `slots_put_back_behind_a_lost_fence`. The slot that was not kept has none.
