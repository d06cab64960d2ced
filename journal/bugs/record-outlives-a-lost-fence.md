# The record of a log's end reached a copy that lacked its writer's fence

- **Found by** a tester, a model, with the script `record_outlives_a_lost_fence`.
- **Showed as** a tree that was `corrupt` until that record was deleted, after a short failover just behind a takeover. The owner lived on, and no request failed.
- **Cause.** An owner [puts its slots back](record-overtaken-by-a-failover.md), but [never behind a gap](slots-put-back-behind-a-gap.md), and its own fence was such a gap.
- **Fix.** If its first commit is among them, it writes the fence again first. The copy must have the slot before the fence in the epoch that the fence follows, and the tree with all its banks.
  A first commit has no parent in another partition, since a fence is no footing. The parents of later ones are looked for as before.
- **Cost.** Up to four reads and a write, in a node that is stopping.
- **Left.** A copy that also lacks a slot of the owner before, and has the same record. The tree is then `corrupt` until the record is deleted.
- **Tests.** `an_owner_puts_its_fence_back_too_unless_the_copy_lacks_the_slot_before`; the script.
