# A slow restore overwrote the log of another's tree

**Found by** the tester of the operator's tools, a model.

**How it showed.** A restore was paused, another brought back an older backup, and writers went on. The first then overwrote their slots, and reported success too.

**Cause.** Both came to the same incarnation, slots were copied unconditionally, and a descriptor with that incarnation counted as the restore's own.

**Fix.** A restore first claims the incarnation for its snapshot, with a conditional write. Another snapshot takes the next one, so only restores that write the same bytes share a folder. Every copy is created conditionally.
The descriptor is swapped only from the version under which the incarnation was last seen unused: otherwise a slow restore published a tree that its twin had restored and somebody had dropped.

**Cost.** One small object. A restore that was repeated with a later snapshot copied everything again, until [that could take the claim over](resumed-restore-voids-tokens.md).

**Tests.** `a_slow_restore_replaces_nothing_in_the_tree_of_another` and `a_slow_restore_does_not_publish_what_was_restored_and_dropped_meanwhile`; the script `second_restore_overwrites_live_log`.
