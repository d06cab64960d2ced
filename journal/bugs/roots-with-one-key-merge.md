# Two roots with one key merge if their tree is in another cluster

**Found by:** a tester of the clients, a model. **Fixed for Parquet, and open for text.**

**How it showed.** Each night's run began at a root with the same key and event. The import of its `export --since` into another cluster hung it from the first night's root.

**Cause.** The source cannot be asked, and a key names a node.

| option | outcome |
|---|---|
| Refuse every such root | The whole exports of two campaigns with one root's key have the same rows but for their random ids. 0.8.0's manual promises that they are merged, and that is the commoner job |
| Take ids that lie close together for one tree's | They do only while one process owns the partition. It would pass the script, and miss most nights |
| Add a column, or an old root, to a later export | Its files could no longer be joined with the first |
| **Say in Parquet's metadata that the file is a later export** | Chosen. 0.8.0 has no `export --since`, so none of its jobs is refused |

**Fix.** Such a file's root is named and refused, as a keyless one is, and `--source same` adds it.

**What is left.** CSV, JSON and files of `paths` do not say that they leave roots out. There the same rows must give two results, so no fix of `import` is possible.

**Tests.** The script `roots_with_one_key_from_another_cluster_merge`, and `a_later_export_from_another_cluster_does_not_merge_roots_with_one_key`. `roots_with_one_key_merge_in_text` is expected to fail.
