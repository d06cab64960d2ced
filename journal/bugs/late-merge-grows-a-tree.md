# A merge that came late added partitions

- **Found by** the story below, when [sealing claims](overtaken-swap-publishes-lost-files.md) had shifted the merges.
- **Showed as** a tree that went from 3 partitions to 6 under a steady load.
- **Cause.** The tree's load was measured by the nodes in its manifests. A period that caught one merge more than its share looked like a burst.
- **Fix.** The slots that the owner knows count too, which makes its own partitions exact.
- **Cost.** None. Other owners' partitions still count by their merges.
- **Test.** `a_busy_tree_gains_partitions_and_the_same_load_adds_no_more`.
