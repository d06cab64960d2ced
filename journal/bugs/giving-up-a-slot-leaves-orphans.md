# Giving up a lost slot kept its nodes' children

- **Found by** the tester of the operator's tools, a model.
- **Showed as** counts and a backup with five crashes whose parent is unknown, after the manual's remedy for a slot that is lost for good. `verify` called the children's sound slot damaged.
- **Cause.** The remedy ends one log, and nothing tied the others to it.
- **Fix.** The [ties](copy-synced-over-the-prefix.md) keep questions and `backup` at `corrupt`. `verify` names the lost node, and says of a file with its descendants only that.
- **Not done.** Giving the children up too. They may be merged, and each would take all later slots of its log with it, and their children in turn.
- **Tests.** `a_child_that_outlives_its_parent_gives_corrupt_until_that_is_put_back`; the script `giving_up_a_slot_leaves_orphans`.
