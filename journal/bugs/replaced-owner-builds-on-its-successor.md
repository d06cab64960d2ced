# A replaced owner built on its successor's nodes

**Found by** seed 3001500017930 on aa65aa52, as "the seal leaves out saved nodes". This is the seed that the last sweep of 0.10.0 left out of the journal.

**How it showed.** The first owner was cut off, and did not know that its log was fenced. Its heir saved some nodes, and the first owner read them for a path. The store then went back to before the takeover. A child of one of those nodes reached the first owner, which found the parent in its cache, and wrote the child where the fence had been.

In the seed, the owner stopped before it acknowledged. But the child was merged, and no recovery gave it up. In a story that holds the owner's reads of the manifest, 0.10.0 **acknowledges** the child.

**Cause.** A parent in the child's own partition gets no tie, since the log that has the child is taken to have the parent. That holds only for parents from the owner's own epoch and earlier ones. The owner relied on the fence to stop it, although its view already showed the successor's epoch.

**A wrong guess.** We expected one of the gaps in [the check for orphans](answers-below-an-orphan.md). The tree had one partition.

**Fix.** `Pieces::push_unmade`, through which every entry passes, ends the epoch if the view has gone past it. A parent in the same partition that lies beyond the view does the same, since the levels and former owners can supply one.

**Cost.** None. Such an owner's write could only have met the fence.

**Test.** `orphans::a_replaced_owner_writes_nothing_on_its_successors_nodes`. The check for a parent beyond the view has no test of its own.
