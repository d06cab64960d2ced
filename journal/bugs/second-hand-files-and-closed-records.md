# A second-hand subtree, an export read as an edge list, and closed records

**Found by:** a tester (a model), who tried the fixes in [imports-ignored-depths.md](imports-ignored-depths.md).

| how it showed | cause | fix | test |
|---|---|---|---|
| A subtree was imported into a tree of its own. That tree's file without births doubled the subtree in an archive of the whole campaign | A top was known only by a depth above 0, and in its own tree it has 0 | `import` looks for the file's tree in the cluster, and takes the tops from its records | `a_root_without_a_birth_is_a_top_if_its_tree_got_it_as_one` |
| Rootline's CSV, with `id` and `parent` named as keys, saved `'- started` in silence | An edge list's header never counted as ours | Such a file is refused until `--apostrophes` says which is meant | `our_csv_read_as_an_edge_list_keeps_no_apostrophe_unasked` |
| After `close TREE--rootline-copies`, `TREE` took no import or copy for good | Only drops, prunings and policies of the records were refused | The close is refused too | `records_of_copies_are_removed_only_with_their_tree` |

**Cost.** A file with a tree's ids and no births takes one more pass over its plan and one question to each tree of the cluster. If no tree has its root and one does not answer, the import stops and can be repeated.

**A wrong guess.** The close first got 409 `conflict`, as a drop does, and the command hung: both clients repeat a close after a conflict. It gets 400 `bad_request`.

**Not chosen.** Stripping the apostrophes unasked would change the keys and bodies of a file that 0.10.0 has imported already. Taking every root without a birth for a top would read the whole target for a root without a key, and refuse one without events wherever the target has such a node. Neither was built.

**Still open.** The subtree is doubled if its own tree is gone or in another cluster (`clients/subtree_of_a_dropped_tree_is_imported_twice`). By reading, the same holds if it has passed through a further tree, if 0.10.0 imported it, if only the target lacks births, or if the file joins several trees. Records that 0.10.0 has closed stay closed, and cannot be dropped alone.
