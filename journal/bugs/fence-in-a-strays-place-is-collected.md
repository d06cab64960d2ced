# The search for orphans deleted a fence that had replaced a stray

- **Found by** reading, after the simulation's seed 3000000000881 had once missed a fence after a restore. That seed passes since other changes moved its history, and its trace was not kept. So this is a way to that result, and is not shown to be that seed's.
- **Showed as** a merged fence that is gone. `verify` reports it, older tokens and backups get `corrupt`, and a stalled owner could take its slot.
- **Cause.** The search lists a folder and then reads the manifest. It took any slot below the floor for a commit if its *listed* size was over a fence's. But a stray is the one slot that is ever replaced, and a takeover and a merge can both come between the two.
- **Fix.** The search reads a slot's start after the manifest, whatever its size was. A slot below the floor is never replaced. Dropped trees still go by the size, since their manifests are closed before the listing.
- **Cost.** One read for each slot that no record of garbage names, which is rare.
- **Test.** `a_search_for_orphans_spares_the_fence_that_has_replaced_a_stray`.
