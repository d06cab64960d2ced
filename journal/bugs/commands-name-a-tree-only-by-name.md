# Imports, copies and exports named a tree only by its name

**Found by:** two testers (models), in four scripts.

| how it showed | what had happened between two calls |
|---|---|
| A stalled import added every node a second time | Its tree was dropped and imported anew. The import wrote its record under the old origin |
| The same, and the origin stayed | A restore or a failover gave the id of the last record out again. The import followed a record that it had never read |
| `copy-paths` gave false births | Its source was dropped after the paths were read, so there seemed to be no records |
| `path` gave false births | A node answered from a dropped tree, as it may for some seconds, and the origin was the next tree's |

**Cause.** Each call found its tree by name, and nothing compared them.

**Fix.** `Pinned` holds a tree's incarnation from before the first read. `Pinned::confirm` asks for it again, and looks up the last node of each stream that the command relies on. Those nodes show a failover, which keeps the incarnation, and a path from a stale view.

- Births are confirmed after their records are read. A drop takes the tree before its records, so a tree that is still there had lost none.
- An import confirms after it has opened its stream, and also compares the last record by its checksum. Whatever happens later ends that stream. That also covers a lead: an import that said "Nothing to add" although a failover had taken the nodes that it found.

**Options that lost,** none of them built:

- Sending the incarnation with each write. A failover keeps the incarnation, and reads need the check too.
- Ending the stream of records at a restore. Older releases' imports share that stream, and a stalled import would still hold an old comparison.
- Only comparing the origin before and after. That was the first plan, and it passes a path from a stale view.

**Cost.** One more round trip for `path` and `paths` in any format but text, and for `export`. About five more for an import or a copy. A pruning during such a command now fails it with status 75.

**Tests.** `changing_trees.rs` holds each command up at each of its requests in turn, and makes the tree anew meanwhile. The scripts `import_across_a_restore_doubles_nodes` and `path_of_a_recreated_tree_gets_false_births` need a restore and two query nodes. The first one's `--failover` was run by hand.

**Suspicion.** A record's append that is stalled across a restore may land as a turn of the new history. Its own stream is ended, but a third import then waits only for that stream, and not for the turn before it. Nobody has shown that.
