# A withdrawal was confirmed while the policy pruned the tree

**Found.** A tester of retention, a model, ran `retain --forever` once the policy was due. It succeeded, and the tree was pruned later.
Script: `retention/withdrawal_is_confirmed_while_the_policy_prunes`.

**Cause.** The policy was turned into a plain pruning, and forgotten.

**Fix.** It stays, in the phase `Pruning`, until the switch. Replacing it ends the pruning in the same write. Since a withdrawal can now stop a pruning, a failover could revive one, so a held policy's pruning is given up too.
The switch makes a revision, so a withdrawal that it overtakes gets `conflict`.

A new tester, a model, held up the command's first read instead (`retention/slow_withdrawal_is_confirmed_after_the_pruning`). No node can tell that from a withdrawal that began after the pruning, so the command line now warns of a pruned tree. The clients' `retain_tree` succeeds.

That tester also found that a pruning which a policy began under 0.8.0 outlived the upgrade and a withdrawal (`retention/policys_pruning_outlives_an_upgrade_and_a_withdrawal`). Format 8 cannot tell it from an administrator's, so every pruning that it left running now reads as failed.

**Cost.** A restart of all nodes wastes the work of a policy's pruning. If the leader is dead when one is withdrawn, its scratch files stay until the tree's next pruning or its drop.

**Tests.** `policies::a_policys_pruning_ends_at_any_step_if_the_policy_is_withdrawn_replaced_or_held`, `late_changes::a_withdrawal_that_the_policys_pruning_overtakes_fails`.
