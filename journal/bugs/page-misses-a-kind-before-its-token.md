# Nodes misses a new kind of crash that comes while it opens

**Found by:** a tester of the clients, a model, as a lead.

**How it showed.** A `panic` came after the view had read the description, and before it had taken its token. Its chip appeared, but the node was never listed.

**Cause.** The list was of the description's kinds, and a new kind is sought only from the token on.

**Fix.** The view reads the description again after the token, before it lists.

**Cost.** One more request when such a view opens.

**Test.** `test_nodes_lists_a_new_kind_of_crash_that_comes_just_after_the_description`.
