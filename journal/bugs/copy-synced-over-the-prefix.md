# A copy that was put back over later objects counted nodes without parents

- **Found by** the tester of the operator's tools, a model.
- **Showed as** counts of crashes whose parent is unknown, with status 200, and a backup of them that exited with 0. A plain copy had been put back with all nodes stopped, and without deleting what it lacks.
- **Cause.** A partition that was first written after the copy keeps all its objects, and is whole by itself. Nothing tied it to the partitions that hold its parents.
- **Fix.** Each slot records its youngest parent in every other partition, and merges carry these **ties** into the manifest (`format/ties.rs`). A snapshot, a description and `verify` check them (`catalog/ties.rs`), and give `corrupt` if a parent is proven absent.
  A tie has the parent's id, so it cannot call a sound tree damaged. It has the slot, to say which parent is the youngest, and an epoch, so that it needs no read while that lasts and so that a parent from the log's next history does not replace it.
- **Rejected on paper.**
  - How far the parents' logs had come, as this file once proposed. That is more than the child needs, so a backup's cut or an overtaken commit would make a sound tree `corrupt` for good.
  - Creating every manifest with the tree, or listing the written partitions in the descriptor. A partition that the copy has can go on in later slots just as well.
  - A [footing](commit-outlives-its-parent.md) guards only a commit that a failover overtakes.
- **Cost.**
  - Format 6: about 22 bytes for each other partition with a parent, in a slot and in a manifest, and two numbers for each parent in a call between owners. Earlier releases pass both over, so no upgrade step is needed.
  - A cached block takes 16 bytes more.
  - After a takeover, a query node looks each old tie up once, which adds about two rounds to one question. So does one merge, which waits for that for at most 2 s. The description of a busy tree may read a log's end a second time.
  - A tree that has lost such a parent cannot be searched, exported or backed up until that is put back. That also holds after an operator has given up a log's end. Its whole paths can still be read and copied.
- **Left.** What earlier releases appended or merged has no ties. To add them would take a scan of the whole tree, which `verify` already is. A lookup by key still gives such a child, whose path is `corrupt`.
- **Tests.** `ties.rs` in the stories; the script `copy_synced_over_the_prefix_counts_orphans`.
