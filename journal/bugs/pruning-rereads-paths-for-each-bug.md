# A pruning read the same paths again for each bug

Seed 3250900046198 failed in `every_seed_that_ever_failed_passes` once a cache's entry was charged 256 bytes instead of 160. The pruning did not end within the client's 270 s.

A pruning keeps the causes of every bug. Each bug had its own `Histories`, so each looked up the same ancestors, and only the node's cache saved the reads. With a tiny cache that was about 50,000 reads of the levels.

Now the bugs share one `Histories`. If a bug fails in company, it is tried alone with an empty one, so what the others hold cannot refuse it.

The first version kept the shared lookups after a failed attempt. The next attempt then waited for the memory that they held, for ever. `a_pruning_that_has_no_memory_for_the_causes_removes_nothing` showed it.

| seed | before | `BUGS_AT_ONCE` 16 | `BUGS_AT_ONCE` 32 | shared |
|---|---|---|---|---|
| 3250900046198 | over 270 s | 266 s | 254 s | 46 s |
| 3750900025799 | 143 s | | | 141 s |
| 3750900052199 | 197 s | | | 178 s |

The times are simulated. My first guess was too little concurrency, which the middle columns refute. The other two seeds hardly gain, so their time goes elsewhere. That is not traced.
