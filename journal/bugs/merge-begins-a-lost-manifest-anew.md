# A merge began a restored partition's lost manifest anew

- **Found by** a tester of the operator's tools, a model.
- **Showed as** the exit of every node that had read the tree, which was then `corrupt` until `recover`.
- **Cause.** A restored partition has slots and no manifest. A merge takes a loss for the log's end, so it passed over the receipt that shows a lost manifest, and claimed its job in a new one with no epoch.
- **Fix.** Without a manifest, a merge first proves the whole log, which rebuilds a lost one.
- **Cost.** One more proof before such a partition's first merge. If it has lost a slot, the earlier ones are not merged until that is mended.
- **Test.** The script `recovery/lost_manifest_of_a_restored_tree_ends_nodes`.
