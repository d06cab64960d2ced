# Nodes that writers appended to two trees were merged

**Found by:** a tester of the clients, a model. The case of unrelated trees was a suspicion in the known issues.

**How it showed.** A tree and its copy each gained a root that looked alike, and importing the copy back hung one run from the other's root. Children merged in the same way.
`copy-paths` from two campaigns into one tree takes the second one's nodes for the first one's. A test of that showed one node getting two ids in two copies, since a guess among twins was not recorded.

**Cause.** A node without a record went by its look, although the records do show that it came by no import or copy: each turn names its stream.

| option | outcome |
|---|---|
| Refuse such roots | `copy-paths` has no `--source`, and children would still merge |
| A node outside all recorded streams is new to every other tree | Imports before 0.8.0 took no turns. One copy of a new root into such a tree, and the next whole export would double it |
| Keep unrelated trees' copies apart too | Built, and undone. 0.8.0 shares their nodes on purpose, and its script `copy_forgets_after_a_restore` demands that |
| **Record when that proof is sound** | Chosen |

**Fix.** A record says whether its turn began a copy in an empty tree, and whether `copy-paths` took its nodes from a tree that no turn had filled.
By the first, what writers append to a tree and to its copy is not paired, unless a shared key is on or below it.
By the second, a guess among other campaigns' twins is recorded, since none of them is the right one. So each campaign keeps its own forks, and each node its id.

**Cost.** An import that meets such a look-alike asks each tree of the cluster for its file's first node.
The new fields follow the old record, where 0.8.0 does not read.

**A hole in that fix.** A tester found that any record of a third tree sent a node back to its look, and that two copies' writers still met in the original (`third_copy_lets_appended_twins_merge`).
Now only a record of the source itself counts against a node, and a turn records which of its nodes a copy's writers appended.

**What is left.** Looks still decide between unrelated trees, across clusters, for copies that were begun before 0.9.0, and for a saved node that came from the original, or by a file whose tree was not sought.

The tester's random chains then showed that a node which has passed through a third tree goes by its look again. The records would have to carry each node's birthplace along the chain, which was found too late to build.
`appended_twin_merges_through_a_third_tree` is expected to fail.

**Tests.** `roots_that_a_tree_and_its_copy_have_each_gained_stay_apart`, `a_tree_and_its_copy_that_both_grow_exchange_each_node_once`, `copies_of_unrelated_trees_share_what_looks_alike_and_each_keeps_its_own_forks` and `a_copy_that_is_older_than_its_records_is_not_doubled`.
