# A restore in the place of a lost descriptor ended nodes

**Found by** the tester of the operator's tools, a model.

**How it showed.** Every node that had the tree open exited, if the lost descriptor was past its first version.

**Cause.** The restore counted versions from 1, which looks like a store that has gone back.

**Fix.** If the name's second record shows that a descriptor is lost, both writes that a restore can make to it take the time as their version. The restore also waits until no node answers from the old tree.

**Cost.** Such a restore takes at least 6 s, and so does one that takes over an earlier snapshot's claim.

**Tests.** `an_incarnation_that_has_grown_is_never_published_again_and_no_node_ends`; the script `restore_over_a_lost_descriptor_ends_nodes`.
