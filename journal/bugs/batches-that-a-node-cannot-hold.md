# A legal batch took a node far past its `--memory`

**Found by:** testers of the HTTP API and of queries, models.

**How it showed.** A batch with 5.5M kinds took an ingest node of 256 MiB to 453 (`batch_of_many_kinds_passes_the_memory`). One of 60 MiB overran a node of 64 (`full_batch_passes_a_small_memory`).

**Cause.** A request that is larger than its pool was let in alone, whatever it needed. A kind takes about 64 bytes in a commit, where its event took 6.

**Fix.** Both get `too_large`, with the cure. The size is checked as announced, as declared and as decoded. The owner counts kinds as blocks will, and only if the batch has enough events for that to matter. Both clients' writers cut a refused batch.

**Cost.** Small nodes refuse batches that they used to save. Both scripts demanded a 200, and now accept this refusal if a smaller batch is then saved. A larger node that forwards to a smaller one is not held to the smaller one's size.

**Tests.** The two scripts.

**On the way.** I first meant to save the batch, by sparing one copy of its index rows. By my estimate that left over 300 MiB, and about 275 even if the index were written straight into its file. Watching for 40 s more then showed a compact node at 535 MiB while it merged the same batch, which the script never sees. Sent as eleven batches, the same nodes take the ingest node to 65 MiB and the compact node to 303, which is within the quarter that a hard limit must add.
