# A restore that was run again voided all tokens

**Found by** the tester of the operator's tools, a model.

**How it showed.** A restore into a new store was killed, the next backup ran, and the restore was run again. It copied everything a second time under a new incarnation, in which no token held.

**Cause.** What an attempt with another snapshot had left was taken for a tree that had lived there.

**Fix.** The incarnation's claim holds the whole record. A later snapshot takes it over if it has the same fences up to the earlier one's ends, and the incarnation has not been used. It then raises the descriptor's version, so that a restore which is still at work on the earlier snapshot cannot publish a mixture.

**Cost.** The claim is as large as the record. An attempt that has taken a claim over leaves an absent descriptor behind if it fails.

**Tests.** `a_restore_that_is_run_again_after_the_next_backup_keeps_the_tokens`, `a_restore_whose_claim_was_taken_over_publishes_nothing`; the script `resumed_restore_voids_tokens`.

**On the way.** Leaving the time out of the claim's hash would have passed the script, and failed as soon as the backup between held an append.
