# A restore published an incarnation a second time, with fewer partitions

**Found by** the tester of the operator's tools, a model.

**How it showed.** A restored tree was given more partitions, lost its descriptor to damage, and was dropped and restored. A running ingest node then acknowledged appends in partitions that the tree no longer had.

**Cause.** A restore [went on with an earlier one's incarnation](resumed-restore-voids-tokens.md) unless the snapshot's partitions had changed. Growth changes only the descriptor, and nodes remember it by the incarnation.

**Fix.** What has been a tree is never claimed again. The claim ends before `used-names/NAME` gets the incarnation, which a restore, a `PUT` and every takeover see to. A restore also ends the claim on the incarnation that it finds noted there: a tree with no appends has no other trace.

**Cost.** One read when a tree is created. A restore over a lost descriptor always voids the tokens.

**Tests.** `an_incarnation_that_has_grown_is_never_published_again_and_no_node_ends`; the script `restore_reuses_a_grown_incarnation`.

**On the way.** Closing the logs in that drop passes the script, but not with a descriptor that is lost. Ending the claim before publishing would void the tokens of every restore that dies at its last step.
