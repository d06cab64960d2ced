# An upgraded query node was ready and took no append

- **Found by** the tester of the cluster's changes, a model. It came with [the new calls](../who-is-a-member.md), and was never released.
- **Showed as** 503 after 5 s for every append through a new query node, until the ingest nodes of 0.4.0 were replaced.
- **Cause.** Neither release read the other's calls. Failing `/healthz` would have stopped the upgrade at its first node.
- **Fix.** A node that has never had a seat forwards in the old call, if it has seen the roster renewed and that roster's coordinator answers an old probe. So a node on a copy does not.
  The owner must answer a probe with its seat's id before and after the command, which stands for the address that its reply lacks.
- **Cost.** During the upgrade, such an append is sent twice and takes three more round trips. A replica that keeps receiving an old cluster's roster passes for its store, as under 0.4.0.
- **Test.** `only_the_life_that_the_roster_names_executes_an_old_command`; the script `upgraded_query_nodes_take_no_append`, which needs a build of 0.4.0.
