# A later export was refused below a node that was guessed

**Found by:** a tester of the clients, a model.

**How it showed.** A second campaign's node was taken for either of the first one's twins. Its next `export --since` named that node as a parent, and was refused.

**Cause.** A guess is not recorded, since the other twin may prove to be the right one.

**Fix.** It is recorded if no twin can be the right one: all are recorded from other sources, and the file is the whole of a tree that only writers have filled.

**Not taken.** Recording every guess among other sources' nodes. Those may be our own at second hand, and a refusal is better than a wrong parent.

**What is left.** If the campaign had grown before its import, or is in another cluster, the later file is still refused. The message now says that a whole export helps.

**Test.** The script `later_export_is_refused_beside_another_trees_twins`.
