# Giving up a lost descriptor, as the error advised, ended nodes

- **Found by** a tester of the operator's tools, a model.
- **Showed as** every node that had the tree open exiting, after `used-names/NAME` was deleted.
- **Cause.** With both records gone, a node cannot tell the name from one in a store that has gone back, and must stop. The advice was the bug.
- **Fix.** A drop takes a lost descriptor as it takes a damaged one, and the error advises that. The files are then collected too.
- **Cost.** Such a drop waits for twice a descriptor's lifetime.
- **Tests.** `a_damaged_tree_is_dropped_under_its_writer_and_restored`; `stored/giving_up_a_descriptor_ends_nodes`, which follows whichever advice it is given.
