# A repair's void that landed below the floor made tokens and backups `corrupt`

- **Found by** a tester of the operator's tools, in the fix for [the repair's late delete](late-repair-deletes-an-acknowledged-slot.md). No release had it.
- **Showed as** "the fence after ... is missing" for a token, a backup and an idle query node, while `verify` said sound. It took a write of the repair that landed after its slot was collected, on a store that takes `If-Match` on an absent key.
- **Cause.** A merged place's epoch is told from the nearest stored slots, and a void's epoch is random.
- **Fix.** `merged_epoch_before` and `check_fences_around` pass over a repair's voids. Format 3's voids have the default epoch, and a live tree's closing fence is stored as another kind, so both still count.
- **Cost.** Such a void stays for good, as a stalled contender's fence does, and a look past it takes one more listing and read. Earlier releases still trip over it, until it is deleted by hand.
- **Test.** `a_void_that_lands_below_the_floor_spares_a_token`, and `stored/late_void_voids_tokens_and_backups`.
