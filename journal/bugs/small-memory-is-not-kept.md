# A small `--memory` was not kept, nor any under a request larger than its pool

**Found by:** the tester of the journal's claims, a model.

**How it showed.** A query node with `--memory 64MiB` took 82 MiB under 96 readers. One JSON append of 238 MiB took an ingest node of 256 MiB to 354 MiB.

**Cause.** `rootline up` gave the query node 16 I/O threads, each with a heap of its own, past the rule of one core for each 64 MiB. A body was held whole before it was decoded.

**Fix.** That rule now also bounds `TOKIO_WORKER_THREADS`. The first guess, which the script shares, was that the shares leave too little: smaller caches gave only 76 MiB, and were taken back. JSON that is larger than the pool is decoded as it arrives, on a thread of its own. Refusing small budgets was rejected, since 0.4.0 took them. **Still open:** a batch is saved whole, so one of 64 MiB cannot fit a node of 64 MiB. The alternatives are to refuse a legal batch, or a budget that 0.4.0 took.

**Cost.** Fewer I/O threads on a small node that asks for many. Such JSON is parsed more slowly, and one string is held whole before its length is refused.

**Test.** `json_larger_than_its_pool_is_decoded_as_it_comes_and_saved_only_if_whole`; the scripts `small_memory_is_neither_kept_nor_refused` and `request_larger_than_its_pool` (now 118 MiB). `full_batch_passes_a_small_memory` shows what is open.
