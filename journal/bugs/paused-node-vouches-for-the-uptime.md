# Policies that had to be held were carried out

**Found.** A tester of retention, a model, paused the keeper through a failover that lost a withdrawal, and paused all nodes for 70 s and woke the keeper first. Both times the tree was dropped.
Scripts: `retention/paused_keeper_revives_a_policy_after_a_failover`, `retention/keeper_that_wakes_first_ignores_the_hold`. A rollback by under 1.5 s was a known issue.

**Causes.** A node vouched for the uptime after any pause of under a minute. The keeper did not ask whether it could vouch at all. A withdrawal was read back by the descriptor's version, which the keeper's writes raise.

**Fix.** A node that was paused for 1.5 s, or alone for 4 s, is in doubt until one that is not has answered, or all have. No policy acts on it meanwhile, and if it changes the seats it begins another uptime.
A node stops if a descriptor lacks a revision that it has seen, and the keeper has every serving member look before its last write.

**Wrong turns.** The first design ended the uptime at once if some member did not answer. That would hold all policies whenever paused nodes wake a second apart.
Asking every member did nothing at first: the catalog compared with the version that it had last read, not the one that it had written. A story showed that.
Confirming a withdrawal only after the next roster would also have worked, but costs 1.5 s a call, and nothing if one of several stores goes back.

**Cost.** Policies are also held if a node is lost while all the others are paused. A serving member that does not answer delays a removal.

**Left.** If all who have seen a lost write are killed before they notice, and the survivor has had no break, nothing shows the rollback.

**Tests.** In `held_policies`: `nor_does_one_that_was_paused_or_cut_off_for_only_seconds`, `a_keeper_that_wakes_first_from_a_long_pause_of_all_nodes_drops_nothing`, `a_withdrawal_that_is_lost_at_the_last_moment_is_noticed`, and `a_lost_withdrawal_is_noticed_although_the_keeper_writes_on`, which was expected to fail.
