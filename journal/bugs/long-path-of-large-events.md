# A chain of large events killed every compact node

**Found by** the tester of the write path, a model.

**It showed** with one chain of 1,150 events of 4 MiB that compress well. The compact node grew to twice `--memory`, panicked ("payloads pass 4 GiB"), and did
so again after each restart.

**The cause.** A job checked only that its payloads fitted while they were compressed, and then expanded a whole draft of up to 5,462 nodes. Its sizes were
guesses from each stretch's last block. What it decoded and encoded was in no budget. The upper levels had the same mistake: they took the used part of a copy
to weigh in proportion to its nodes. And a panic in any job ended the process.

**The fix** is to [count decoded bytes](../jobs-count-decoded-bytes.md). Beside that, a panic in a claimed job, its child tasks or its compute jobs now fails only
that job, which is tried again and counted in `rootline_panics_total`. In the simulation it still fails the story.

**The cost.** A job whose guess is far too low starts again, and reads its blocks' bodies once more. The levels' share of a compact node's memory rose from 48%
to 56%, and a fifth of it is set aside, so one job holds about 6% fewer nodes. No speed was measured.

**Tests.** `a_chain_of_large_events_that_compress_well_is_built_within_the_memory` passes its memory on the old builder, which aborts it.
`a_panic_in_a_compute_job_of_a_child_task_fails_only_the_job` covers the containment. `long_path_of_large_events_kills_compact_nodes` passes, with and without `--small`.

These were also run on real processes. Each time the levels were built, and `verify` found the tree sound:

| tree | `--memory` | the compact node's peak |
|---|---|---|
| 80 nodes of 12 and 60 MiB among small ones | 512 MiB | 122 MiB |
| 300 nodes of 65,536 empty events | 256 MiB | 129 MiB |
| 120 nodes of 20,000 new kinds each | 512 MiB | 290 MiB |
| 480 branches under 60 events of 4 MiB, written by 0.4.0, whose compact node was then replaced | 1 GiB | 227 MiB |

**On the way.** `buckets_that_do_not_fit_are_gathered_again` failed in its closing audit, whose random question happened to group 52 MB of distinct bodies. The query node
refused that for its memory, which the checker does not allow. The audit's nodes now have room for the answer. The builder's memory, the workload and the seed are as they were.
