# An interrupt leaves a key unknown

**Found by:** the tester of the Python client's fixes, a model, by reading.

**How it showed.** After an interrupted `append` had added its node, its key as a parent raised `UnknownNode`.

**Cause.** The node and its key are added in two steps.

**Fix.** The key is marked as unsure before both. A look-up of such a key waits for the writer's nodes and asks the server.

**Cost.** A dict entry is made and removed for each keyed node.

**Test.** `test_an_interrupted_append_leaves_no_unknown_key`.
