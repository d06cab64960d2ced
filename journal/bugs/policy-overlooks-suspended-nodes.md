# A policy overlooked suspended nodes, and writers that had no stream yet

**Found by** a tester of retention, a model.

**How it showed.** A tree was dropped
- while a node without the store refused its batches (`retention/policy_drops_a_tree_behind_a_suspended_node`);
- after the store had lost a withdrawal that only such a node knew of (`retention/withdrawn_policy_returns_behind_a_suspended_node`);
- while its writer could open no stream, or just after it had (`retention/policy_drops_a_tree_whose_streams_are_refused`, `retention/policy_drops_a_tree_whose_writer_has_come_back`).

**Cause.** The keeper asked only serving members, and a node in trouble is the one that is suspended. Only batches were noted.
From reading: a node also forgot a refused batch after two hours, which is less than most policies.

**Fix.** The keeper asks every member with a seat, and any failure puts the removal off. It asks again just before the write that cannot be undone. Openings and seals count as batches, and none is forgotten for its age.
A silent member loses its seat after a minute, but the last of a role never does. It is left out once the roster has stood for a minute and it does not answer.

**Cost.** A node's death delays all policies by a minute. A live node that cannot read the store stops them. A node keeps up to 65,536 names of trees.

**Not curable.** A node that no other has reached for a minute cannot be told from a dead one, and a node that restarts forgets.

**Tests.** The scripts, and three stories at the end of `policies`. The two hours have no test, since a story may last only one.

**A hole in the fix.** The same tester restarted such a node while the policy waited for it, and the tree went at once (`retention/policy_forgets_the_batches_of_a_restarted_node`).
Suspended members are now asked after every wait, and tell of their batches without the store. Asking all members each time would cost each a read of the descriptor, so a serving node that is no owner still forgets its refusals if it restarts.
