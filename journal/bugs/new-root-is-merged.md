# The new root of a later export was merged with an old one

**Found by:** a tester of the clients, a model.

**How it showed.** Each night's run began at a root with the same event. The import of its `export --since` hung the run from the first night's root, with status 0 (`later_export_merges_a_new_root`, `key_elsewhere_merges_a_new_root`).
If the roots differed and a key came again below them, the file was refused (`later_export_is_refused_for_a_key_below_a_new_root`).

**Cause.** A file's source was known only by ids that the records have too, and a file of new roots has none. The export of a copy has none either, and there the roots are the saved ones. The two files can have the same bytes but for their random ids.

| option | outcome |
|---|---|
| Another id is another root | [Tried and undone](later-export-cannot-be-imported.md): it doubles a copy |
| A column that names the tree | 0.8.0's `import` refuses unknown columns, and the manual lists those of CSV |
| The name in Parquet's metadata | Not built. It leaves out three formats, 0.8.0's files and Python's. pyarrow also keeps it when it joins the tables of two trees |
| Only refuse | Stops the plain nightly job |
| **Find the source by its ids, and refuse if that fails** | Chosen. No file changes |

**Fix.** Only in such a doubt, each tree of the cluster is asked for the file's first node. The one that has it is asked for the first node of each recorded source, as `copy-paths` already did. Those that it has are ours, so their other nodes are other nodes.
If the source is another tree and the file has all of it, no twin is hidden, and looks decide as before. Otherwise the roots are named, and `--source same` or `--source other` settles it.
A saved root without a record is refused only if each side has nodes below it that the other lacks, and they share no key. So a tree that 0.8.0 imported still takes its grown export.

**Cost.** An import in doubt makes one request for each tree of the cluster, two for each recorded source, and compares twice. Some files with keyless roots that 0.8.0 merged now need `--source other`: a part of another tree, and the export of one that has since grown, is dropped, or is in another cluster.

**What is left.** Roots with one key are one node if their tree cannot be asked, since the manual promises that of keys. A root without a record is taken for a new one whose subtree fits into its own, or the other way round.

**Tests.** The three scripts, and `copies_of_copies_keep_the_shape_of_a_tree_that_gains_roots`, which runs random nights through three copies in two clusters and back. Also `a_root_that_may_be_new_or_a_copys_is_refused_and_named`.
The same mistake merged two exports with `--under` whose tops look alike (`subtrees_without_their_events_are_known_by_their_ids`).

**The same mistake in `copy-paths`.** A copy gained a root that looked like its old one, and that was copied back, or into another copy. It was merged too, since only the target's records were read.
Now the source's records also pair its nodes with the target's, directly or through the ids that both have from a third tree. That costs one lookup, and the read of those records. Trees that are related only through further copies still go by looks, as unrelated ones do.
The test is `a_copys_new_root_is_new_to_its_source_and_to_other_copies`.

**Two leads of a tester,** a model. Files of `path` from two nights were refused, which 0.8.0 gathers below one root; they go by looks again unless their source knows better.
And a copy's whole export merged its new root with one that the original had gained. Files now use their source's records too, which I wrongly took for the cure. It lets in a part of a copy, but neither of those two roots has a record, so they go by looks. That was [fixed later](appended-twins-are-merged.md), and so in part were [roots with one key](roots-with-one-key-merge.md).
