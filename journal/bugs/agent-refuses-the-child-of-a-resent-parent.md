# The agent refused a child whose parent another machine had sent again

**Found by** a reading of the code, and shown by a tester, which is a model.

**How it showed.** A restore took a checkpoint, and its machine sent it again. An idle agent elsewhere then spooled a new child and refused it, although the tree had its parent.

**Cause.** That agent remembered the parent's old id, and looked for a parent that had come again only among its own lines.

**Fix.** Before the sender gives such nodes back, it asks the tree for their parents' keys. If a key names another node now, or the tree cannot be asked, the child is withdrawn and waits for its parent like any other.

**Cost.** One look-up for each 512 lost parents.

**Test.** `a_lost_parent_that_another_machine_has_sent_again_gets_its_children`.
