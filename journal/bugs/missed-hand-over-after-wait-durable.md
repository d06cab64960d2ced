# A hand-over is missed silently after `close` and `wait_durable`

**Found by:** an earlier tester of the clients' fixes, a model.

**How it showed.** `close` timed out, so callbacks got its error. A `wait_durable` then succeeded, and the program ended with 0 though nothing was handed over.

**Cause.** Only a second `close` looked at missed hand-overs.

**Fix.** They are kept by node, and count as failed callbacks once any wait has said that the node is saved. A wait that finds everything saved also ends the
caller's care for unsaved nodes.

**Cost.** Such a program ends with 1, unless it calls `close` and handles `CallbackFailed`. One that only reads `durable_until` is not told again.

**Test.** `test_a_missed_hand_over_fails_a_program_that_learns_that_its_node_is_saved`.
