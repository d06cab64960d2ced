# A damaged tree stuck half dropped

**Found by** the tester of the operator's tools, a model.

**How it showed.** With one bit flipped in a manifest or a slot, the drop failed after its first step. The tree could then not be read, dropped, created or restored.

**Cause.** Closing a log read all of it, and got round only a manifest that was absent.

**Fix.** A manifest that cannot be read is replaced by a closed one, and the closing fence goes after the last slot that the store lists. An owner whose slots are all collected meets no fence, but reads the manifest for its commit, which now fails if that is closed. A damaged descriptor is replaced by an absent one, after a wait that outlasts what nodes remember of it. Both new records take the time as their version, so that running nodes do not take them for a store that has gone back.

**Cost.** The files of a tree with a damaged descriptor stay, since nothing says which they are, and that drop takes 6 s.

**Tests.** `a_damaged_tree_is_dropped_under_its_writer_and_restored`; the script `damaged_tree_cannot_be_dropped_or_restored`, also with `--slot`.

**On the way.** The look at the closed manifest first came before a repeated write, and a story of a stalled owner's second write failed. It now comes before the acknowledgement.
