# An idle tree raised the alerts for lagging merges

- **Found by** the tester of [the replica's lag](bug-delete-overtaken-by-a-failover.md), which caused it.
- **Showed as** both lag metrics rising for 15 minutes on a tree that was fully merged. The tests' lag of 12 s hid it.
- **Cause.** A keeper notes what waits before it publishes a merge, and relied on its next turn to note it again. It now rested instead.
- **Fix.** A keeper that rests notes that nothing waits.
- **Test.** The script `idle_tree_raises_the_lag_alerts`.

## Three more of that tester's finds, still open

No fix was tried for any.

- `short_outages_keep_garbage_for_good`: the wait is timed in a visit's memory, and a failed turn ends the visit. The sightings should outlive it, or the manifest should hold their time.
- `collector_falls_behind_on_a_narrow_link`: at 4 MB/s of appends on a link of 7 MB/s, reading each file before its delete lets garbage grow by 50 slots a second.
- `idle_tree_polls_for_the_lag`: only a keeper rests. An owner that merges for want of a compact node reads once a second until its garbage is due.
