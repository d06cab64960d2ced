# An append was forwarded to a stranger

- **Found by** the tester of the core's record, a model.
- **Showed as** a 200 with a right receipt, for nodes that were saved in a staging cluster whose node had a dead owner's address (`append_lands_in_another_cluster`).
- **Cause.** A forwarded command named only the tree. The proof of a hint compared only the tree's incarnation, which a restored copy shares.
- **Fix.** Both name the member, and any other life refuses them with a retryable error. See [who is a member](../who-is-a-member.md).
- **Test.** `a_stranger_at_a_dead_owners_address_takes_no_append`.
