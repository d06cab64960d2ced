# An idle tree raised the alerts for lagging merges

- **Found by** the tester of [the replica's lag](delete-overtaken-by-a-failover.md), which caused it.
- **Showed as** both lag metrics rising for 15 minutes on a tree that was fully merged. The tests' lag of 12 s hid it.
- **Cause.** A keeper notes what waits before it publishes a merge, and relied on its next turn to note it again. It now rested instead.
- **Fix.** A keeper that rests notes that nothing waits.
- **Test.** The script `idle_tree_raises_the_lag_alerts`.
