# A withdrawal was confirmed although the roster had not been written

**Found by** a model, from reading. It was left by [an earlier fix](short-rollback-revives-a-policy.md).

**Cause.** The wait for the next roster gave up after 4 s, in silence. A short rollback could then bring the policy back unnoticed.

**Fix.** The call gets a retryable error then, and its repeat waits again.

**Cost.** No withdrawal is confirmed during an election, although it is written.

**Test.** `late_changes::a_withdrawal_is_not_confirmed_until_the_roster_has_been_written`.

**A changed script.** `retention/withdrawn_policy_returns_behind_a_suspended_node` cut its node off from the store at the lost write, and needed the withdrawal confirmed. That now gets 503. The script cuts the node off once the withdrawal is confirmed, and keeps its verdict. Nobody else has checked that change yet.
