# An owner that lived through a rollback acknowledged the child of an orphan

**Found by.** The developer of the log's first fixes, a model, by reading. It is the rest of N5.

**How it showed.** A child's slot lands in an older copy without its parent, and both their owners are killed. A third owner has lost nothing, so it goes on, and takes the orphan for a parent.

**Cause.** Appends waited for a search for orphans only after the cluster's uptime had ended, and here no node that has seen the loss is left to end it.

**Fix.** A node from an unmerged piece that its writer has not given is taken for a parent only once the ties of that partition's pieces hold (`Tree::confirm_rooted`). The check comes before the child's write, so an orphan gets no descendants whose own ties hold. A piece that has passed never becomes an orphan, since a copy that has it has what came before.

**Cost.** After a takeover, the first append below inherited pieces waits for a read of the partitions that those have parents in, and is refused while one cannot be read. Trees of one partition pay nothing.

**Not chosen.** A search of the whole tree at each takeover. My first check also held up children of the new owner's own nodes, which a story caught.

**Tests.** `recoveries::no_owner_that_lives_through_a_rollback_acknowledges_the_child_of_an_orphan`.
