# A restart forgot the batches that a node had refused

**Found** in the known issues, and shown by a story.

**How it showed.** A query node refused a batch and restarted. The policy then dropped the tree as if no writer had come.

**Cause.** The keeper asked owners and suspended nodes after each wait, which can last an hour, and all other nodes only at the end.

**Fix.** While it keeps any open tree's policy, a compact node asks every member twice a second for the names of the trees whose batches it has had since. That needs no store, and replaces the question to suspended nodes.
It writes a new start to the descriptor at once, since it may be the next to restart.

Starting the time anew whenever a node ends would need no messages, but with daily restarts a policy of a week would never act. Telling the keeper before each refusal would add load under overload.

**Not curable.** A batch that reaches a node in its last half second is forgotten. Had it come that much later, no node would have seen it.
`retention/policy_forgets_the_last_batch_of_a_killed_node` shows it, and is expected to fail: a policy of 45 s acted 15 s after the batch. The knowledge dies with the node, so a fix must either hold each refusal until the keeper has heard, which an overloaded or cut-off node cannot do, or start the time anew at each death.

**Cost.** Two small messages a second from each such compact node to each member.

**Test.** `policies::a_refused_batch_outlives_its_node_and_then_the_keeper`, which failed before.
