# The file of `export --since` could not be imported

**Found by:** a tester of the clients, tokens and the page, a model.

**How it showed.** Its parents were "missing". The advice, `--roots unlisted`, hung the nodes from false roots for good (`export_since_cannot_be_imported`).

**Cause.** An export's parents were sought only in the file.

**Fix.** Missing parents are looked up in the records. Their paths are read from the target and join the plan under the source's ids, so the comparison sees a whole export. If a record is lacking, or two disagree, the file is refused, and the advice is to import the earlier exports.

**Cost.** Such an import reads the paths to its parents.

**Tests.** `later_exports_hang_from_the_recorded_parents_among_twins`.

**On the way.** Giving the nodes saved parents, as an edge list has, looked shorter. But the pairing by ids and the scan both assume that an export begins at its roots.

**Holes in that fix.** The same tester saw 26 of 60 random chains of four nights fail.

| script | cause | fix |
|---|---|---|
| `later_export_merges_a_new_root` | A file of new roots shares no id with the records, so they went by their look | [Fixed later](new-root-is-merged.md). Taking roots with different drawn ids for different ones doubled the keyless export of a copy (`export_of_a_copy_doubles_the_tree`), which 0.8.0 imports rightly, so that was undone. A file would have to name its tree |
| `later_export_is_refused_after_a_new_root` | Such a file is recorded as another source | The parents may come from several |
| `later_export_is_refused_for_a_shared_key` | The saved node with that key was taken for a changed one | Not if it is recorded under an id that the file lacks |
