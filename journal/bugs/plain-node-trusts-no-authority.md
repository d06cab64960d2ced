# Turning TLS on node by node stops writes

**Found by:** the tester of the front door, a model.

**How it showed.** Nodes that were still plain refused the certificate of the first node that had one, although the system trusted it.

**Cause.** A node that advertised `http://` was given no authorities at all, since the HTTP client cannot be built on a machine that has none.

**Fix.** Every node loads the system's authorities itself, and an empty list is no error.

**Cost.** A plain node reads them at its start too.

**Test.** `a_plain_node_trusts_the_systems_authorities`; the script `plain_node_trusts_no_authority`.
