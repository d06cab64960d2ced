# A drop took garbled reads for a damaged descriptor

**Found by** the tester of the operator's tools, a model.

**How it showed.** A `DELETE` met 3 s of garbled reads. It closed no log, and appends that were sent after its reply were acknowledged.

**Cause.** Ten bad reads counted as damage, and the ETag of the sound object let it be replaced. Reading the code showed the same mistake twice more: a backup could replace another history's sound copy, and a resumed restore gave its incarnation up, and the tokens with it.

**Fix.** `Store::examine`, on which all three rest, calls an object damaged only if most reads give the same bytes. Otherwise the error is `unavailable`. The drop also looks again after its wait, and waits once more after the replacement, in case only its own node could not read.

**Cost.** Such a drop takes 12 s. Reads that are garbled alike every time still pass for damage in a backup or a restore.

**Tests.** `a_drop_takes_no_garbled_read_for_damage`, `a_descriptor_that_is_sound_again_is_dropped_as_any_other`, `a_backup_replaces_no_copy_whose_reads_are_garbled`, `a_restore_that_meets_garbled_reads_keeps_the_tokens`; the script `drop_under_bad_reads_closes_no_log`.
