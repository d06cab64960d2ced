# A recovery voided a live receipt, and reported moves that it had not made

- **Found by** testers of recovery and of the log, each, a model.
- **Showed as** a sound tree that could no longer be backed up after one garbled read; and "has moved" for a receipt whose replacement a 409 had refused.
- **Cause.** Setting strays aside accepted any bytes, and ignored the outcome of its write. A repair took the void for the receipt. Three other repairs ignored that outcome too.
- **Fix.** The read must decode, and a live epoch's receipt is never a stray. A repair compares the epoch, and so also mends a tree that 0.8.0 has harmed. All four repeat a write that has only clashed.
- **Cost.** None.
- **Tests.** `a_live_receipt_that_reads_badly_is_no_stray`, `a_stray_is_moved_although_the_write_clashes`; the scripts `recovery/one_garbled_read_makes_recover_damage_a_tree` and `log/recovery_reports_a_move_that_a_409_refused`.
