# A node with the wrong cluster token looked healthy

**Found by:** the tester of the door, a model.

**How it showed.** It forwarded nothing and got no work, but `/healthz` gave 200.

**Cause.** Readiness looked only at the store.

**Fix.** A node is not ready while others refuse its token, none accepts it, and the roster leaves it out. The last condition matters because a refusal goes both ways: a lone good node is refused by the wrong one too.

**Cost.** Such a query node could still answer reads, and a load balancer now sends it none.

**Test.** The script `wrong_cluster_token_looks_healthy`, and the end of the test of TLS between nodes in `access.rs`.
