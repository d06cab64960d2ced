# A drop that had deleted files on a full store was refused when it was repeated

**Found by** a tester of retention, a model: `retention/repeated_drop_on_a_full_store_is_refused_too_late`.

**How it showed.** The store stayed full after the deletes, so the drop got a 503. A withdrawal came before the client's repeat, which got `conflict`. The tree stayed, `corrupt`.

**Cause.** Only the first attempt knew that the drop [had begun](refused-drop-destroys-a-tree.md).

**Fix.** Before a drop gets `conflict`, the node lists the tree's files. If some are gone, it gives `corrupt` instead, and destroys nothing.
A client whose earlier attempt met a full store, or got no reply, then repeats the drop without a revision. Its call overlaps the withdrawal, so it may come after it.

The first attempt may outlive its client's patience, and end the drop while the repeat looks. The repeat then gets `unknown_tree`. The first fix missed that, and one run of the old program showed it.

| other option | where it fails |
|---|---|
| Write down that the drop has begun | The store is full |
| Let any drop through if files are gone | A lost file lets a stray late request destroy the rest |
| Let the node remember | The repeat may go to another node, or this one may die |
| Let a withdrawal look for the files | It may look just before the first delete |

**What the fix broke.** At first any retry counted, so a gateway's 504 and a lost file let a drop pass a withdrawal (`retention/lost_file_lets_a_drop_pass_a_withdrawal`, by a tester, a model). An attempt with no reply still counted, which was [wrong too](unanswered-drop-passes-a-withdrawal.md).

**Cost.** A drop that is refused lists the tree's files. A program that speaks HTTP itself must drop the tree again, as the error tells it. If only archived files are gone, and no more than there is garbage, the count does not show it.

**Tests.** The script, which failed before, and `test_a_drop_that_may_have_begun_outlasts_a_later_change` for Python.
