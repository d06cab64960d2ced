# A restore revived a withdrawn mark

**Found** by a tester, which is a model, with real processes.

**How it showed.** A mark made through one tree was backed up, and withdrawn through another. The bug was then marked again through the second tree, with a link. Restoring the first tree brought its mark back, and a gate that had failed passed.

**Cause.** A later mark through the same tree replaced the withdrawal. But that also stood for the marks of other trees, so nothing outranked the backup's entry.

**Fix.** Only a withdrawal replaces a withdrawal. It costs one entry for each bug and scope. A withdrawal that 0.10.0 has already replaced is lost.

**Test.** `no_older_copy_changes_the_marks` merges every earlier copy into each of the 20,736 histories of four marks.
