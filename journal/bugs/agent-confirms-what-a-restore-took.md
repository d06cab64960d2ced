# The agent confirmed and dropped lines on the strength of its memory

**Found by** testers, which are models, on real processes. Three of them met it apart.

**How it showed.** A tree was restored while its agent was idle. A wait for `saved` then got `{"ok": true}` for 100 lines that were gone. Lines that were sent again were confirmed as `spooled` and thrown away. The agent exited with 0, also after a drop.

**Cause.** The agent learnt of a restore only when a batch failed. It looked at the tree only for a `saved` that followed a repeat. A repeat left no copy, and a loss was told only to open connections.

**Fix.** [Each answer needs evidence that is younger than its line](../agent-evidence.md). Every `saved` and every exit asks for a check. A repeat is spooled, and struck after a check or taken anew. A loss is stored, and fails the exit status unless its lines were sent again.

The same mistake was in five more places:

| what the agent remembered | what followed | now |
|---|---|---|
| that the tree is closed | It refused every line after a restore had opened the tree | It asks each second while the tree is closed |
| that nodes were lost | A second restore brought them back, and their lines were then saved twice | Each seal is read in both directions |
| that a key is taken | A lost node's key was refused for other events, at every try | The refusal asks for a check, so a later try succeeds |
| that the tree is its own | A look-up took a parent's id from another tree of that name | The incarnation is read after each look-up |
| the ids of parents that it had found, or found lost | They outlived the incarnation | They are forgotten with it |

A related cost went too. Each lost parent from another machine took a seal and a stream. The first now has all such parents of its batch asked about. No test counts those streams.

**Tests.** `every_answer_and_exit_status_is_true_of_the_tree`, and the tests of `e2e/agent/losses.rs`.

**Cost.** A stop without the cluster takes 5 s and exits with 75. The decision has the rest.
