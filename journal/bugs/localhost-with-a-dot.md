# `Host: localhost.` was refused

**Found by:** a tester of owners and partial faults, a model.

**How it showed.** A node without tokens answered 403 (`localhost_with_a_trailing_dot_is_refused`).

**Cause.** Names were compared with the dot of the DNS root.

**Fix.** It is left out, in the header and in the advertised name.

**Cost.** None.

**Test.** `an_open_node_serves_only_its_own_names_and_one_with_tokens_any`.
