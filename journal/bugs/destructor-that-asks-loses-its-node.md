# A destructor at shutdown that names a key or opens a writer saves nothing

**Found by:** the tester of the clients' fixes, a model.

**How it showed.** Python printed an ignored `ImportError`, and the status was 0.

**Cause.** [The libraries were put back](append-at-teardown-is-lost.md) only for a batch, and only if a writer was open at the exit hook. A new writer also started threads, which cannot be done by then.

**Fix.** Every call puts them back, and they stay. A writer that is opened so late has no threads, since each `append` sends its node itself.

**Cost.** Those modules live a little longer in every program. An error that a destructor does not catch, as for an unknown key, is printed by Python and leaves the status as it is.

**Tests.** `test_a_node_that_is_appended_while_python_shuts_down_is_saved_or_fails_the_program`; the script `destructor_that_asks_loses_its_node`.
