# Garbled reads passed for damage

**Found by.** Testers of owners and of recovery, both models.

**How it showed.** With one bit of each read flipped on its way, a query node called a sound tree `corrupt`, and `backup` and `verify` exited with 1.

**Cause.** Ten bad reads in a row were damage. Only `examine` compared them, and one script flips the same bit each time, so a comparison would not have been enough.

**Fix.** One verdict for all reads, described in [three-outcomes.md](../three-outcomes.md).

**Tests.** `unknown_reads::a_garbled_object_is_not_damaged`; scripts `owners/garbled_reads_call_a_sound_tree_corrupt` and `recovery/garbled_reads_fail_a_backup_for_good`.
