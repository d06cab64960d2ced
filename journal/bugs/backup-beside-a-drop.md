# A backup beside a drop wiped the names of streams

**Found by** the tester of the operator's tools, a model.

**How it showed.** A tree was dropped while a slow backup copied its names. The backup exited with 0. After the restore, 584 of 1,000 names opened new streams, and the same jobs saved their nodes twice.

**Cause.** A name that the collector had deleted was loaded as the default record, and uploaded over the good copy before the commit.

**Fix.** A name is copied as bytes, and one that is gone is an error. No sound copy is replaced before the commit ([the design](../backups-of-several-histories.md)). A listing of a dropped tree is short too, so the backup looks whether the tree still lives once it has copied everything.

**Cost.** A backup that a drop overtakes fails. Each name costs a read in the backup, where it cost a write.

**Tests.** `a_backup_beside_a_drop_fails_and_spares_the_names`; the script `backup_beside_a_drop_wipes_names`. That slowed the writes of names, of which a second backup now makes none, so it slows every request for them.
