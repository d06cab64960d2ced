# Abandoned patterns stop appends, and keep a revoked token working

**Found by:** the tester of the front door, a model.

**How it showed.** 700 path queries with a long pattern were sent and given up. The node compiled them all, decoded no large append meanwhile, and went on taking a revoked token.

**Cause.** A pattern was compiled before its query was admitted, in Tokio's blocking pool, whose queue has no bound and keeps a job whose request is gone. Appends are decoded in that pool, and token files were read there.

**Fix.** A query is admitted before it is parsed. A pattern then waits for one of as many turns as there are cores, in a wait that ends with the request; the turn and the query's place go with the job. One caller gets half of the turns, and 429 after 1.5 s. Secrets are reread on a thread of their own.

The old rule, that up to 128 bytes are parsed in place, went too: what counts is whether there is a pattern, since a short one can also compile to 1 MiB.

While there, a reread that failed is now tried again each second. It was tried once for each change, so a node that was out of files at that moment kept the revoked token. That was a lead, and has only a unit test.

**Cost.** Every query with a pattern changes threads once more. A caller with many slow patterns gets 429s where it waited.

**Test.** `a_pattern_is_not_compiled_for_a_caller_who_has_no_room`, `files_are_reread_while_requests_hold_every_thread_of_the_pool`, `a_change_that_failed_is_tried_again_although_the_files_stay_the_same`; the script `abandoned_patterns_stop_appends`.
