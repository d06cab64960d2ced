# A nudge that reached a resting visit did not wake the levels

- **Found by** a seed of the simulation with a replica's lag, under a change to the collector that was not kept.
- **Showed as** levels that lagged until the next merge. No answer was wrong.
- **Cause.** A new visit to a partition leads to one to the levels, and some nudges are sent only for that, as by a sweep or after a late write among the levels' files.
  A visit that was under way took the nudge instead, and asked for the levels only when the log's floor moved. One that waits out `--replica-lag` is under way for 15 minutes.
- **Fix.** A keeper that a request wakes from its rest asks for the levels if it finds nothing to merge.
- **What failed.** Doing so for any request cost `many_small_trees_…` 3 more requests a tree, since a slow store has nudges repeated.
- **Left.** A request in the seconds between a merge and the rest, or with no lag in the 12 s until the visit ends, is still not passed on. The levels were asked for at that merge.
- **A merge** misses no nudge in this way: any request makes the keeper read the log.
- **Test.** `a_keeper_that_waits_for_the_lag_passes_a_nudge_on_to_the_levels`.
