# A tree that a release before 0.8.0 had filled was doubled by a new export

**Found by:** a review (by a model) of the limits of 0.10.0, which listed this as beyond repair.

**Cause.** Those releases kept no records, so their imported nodes count as born in the tree.

**Fix.** `…/incarnation` says whether a release before 0.10.0 created the tree. In such a tree, a root without a record has an unknown birth, so a new root that looks like it is refused until `--source` answers.

**Cost.** The descriptor cannot tell 0.7.0 from 0.9.0. So a second campaign with the same root also needs `--source unrelated` once, if writers of 0.8.0 or 0.9.0 filled the target. For a root without a key, the check reads the whole tree.

**Not mended.** An export *from* such a tree still names it as the place of birth. Nodes that 0.8.0 imported and 0.9.0 copied on have a record, and it is wrong.

**Test.** The script `tree_of_an_old_release_is_doubled_by_an_export`, on the stored bucket of format 7.
