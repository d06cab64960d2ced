# A backup that lost a race overwrote the winner

**Found by** the tester of the operator's tools, a model.

**How it showed.** A restored copy and its original were backed up to one prefix at once. One exited with 0, the other with 75, and nothing could be restored. Later backups mended nothing.

**Cause.** Both histories use the same slot numbers. Uploads had no condition, and a slot that the record named was never looked at again.

**Fix.** Every write is conditional, and a copy whose key is taken goes elsewhere until its commit ([the design](../backups-of-several-histories.md)). Each backup compares its slots with the tree's.

**Cost.** One more read for each file that is copied, and two for each unmerged slot that is there already. The record has version 5, which 0.4.0 cannot restore.

**Tests.** `a_backup_that_loses_to_another_history_leaves_the_winner_whole`; the script `losing_backup_overwrites_the_winner`.

**On the way.** The story first hung, since it waited for all writes to land while it held the loser's.
