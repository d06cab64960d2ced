# With tokens, a restored tree got no levels

**Found by** the tester of the operator's tools, a model.

**How it showed.** A drop was undone in a cluster with a token. No spans were built in a minute, and the lag showed as 0.

**Cause.** `restore` has no token, so the compact nodes refused its news, and it dropped that result.

**Fix.** A program that cannot tell them raises the roster's epoch in the store, at which they look at every tree, as after a change of members. That needs no token, certificate or route, and serves `verify --repair` too.

**Cost.** One sweep of all trees for each such command, and one write of the coordinator's that loses.

**Tests.** `a_tree_that_is_restored_from_where_no_node_listens_gets_its_levels`; the script `restore_with_tokens_builds_no_levels`.

**On the way.** The first fix was a list of trees in the store, which one compact node read every 20 s. It passed the script, but made an idle cluster ask for more, and three stories with fixed seeds failed with it.
