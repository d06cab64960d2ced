# A policy overlooks the batches that a starting node refuses

**Found by** a tester, a model: `retention/policy_drops_a_tree_behind_a_starting_node`, which is expected to fail.

**How it showed.** A node was restarted while it alone could not reach the store. Its writer kept getting "the node is starting", and the policy dropped the tree.

**Cause.** Such a node is in no roster, so the keeper does not ask it.

**Why it is not fixed.** Nodes find each other only through the roster, which is in the store. This one knows no peer, and no peer knows that it runs. To the cluster it is a node that was stopped for good, and waiting for those would end all policies.
The manual now says that only members count.
