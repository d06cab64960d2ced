# The collector deleted slots that it had not read

**Found by.** A tester of the log, a model. Seed 2000900017072 had shown it before.

**How it showed.** Acknowledged and unmerged slots of a dead node were deleted: after a slow listing, after denied reads, and after they had been put back.

**Cause.** The collector read a dead log once, skipped what it could not read, and later deleted whatever it listed and no known epoch needed.
The seed, traced on 4b942d6d, had a fourth way. Slot 0 was lost, and held the only entry of an epoch. The collector deleted slot 1, which it had read and which was merged. When slot 0 came back, that epoch's readers needed slot 1 to see that it held nothing of theirs.

**Fix.** `compact/logs/survey.rs` reads every slot that is listed after the fence, and fails on an unknown read. A pass deletes only those, and starts afresh if it lists any other. An epoch in doubt needs the whole log. A slot that is damaged in every copy stays, and no longer keeps the rest.
If a slot is lost, the survey asks every manifest for epochs in that log. To tell lost first slots from collected ones, the writer notes in its record of acknowledgements where its log is still needed.

**Cost.** After a loss, or if a dead log changes collectors half way, one read of every descriptor and manifest.

**Wrong guess.** "Delete only what was read" looked complete, and would not have cured the seed. A story also showed that writing a watermark between the look at the manifests and the deletes let a rollback in, so the look is now repeated after it.

**Tests.** `shared_logs::slots_that_are_put_back_after_the_collector_has_read_their_log_are_merged` and `slots_that_the_collector_cannot_read_stay`; the check of each delete in `sim/src/world/deletes.rs`; scripts `log/slow_collector_deletes_acknowledged_slots`, `log/collector_deletes_a_slot_that_it_could_not_read` and `log/collector_deletes_slots_that_were_put_back`.
