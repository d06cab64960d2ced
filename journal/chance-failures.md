# Tests that failed now and then

Four tests of 0.8.0 had each failed once. A developer, a model, ran them in loops on a machine with a load average of 40 to 150, and then aimed at each suspected cause.

| test | how often | cause | change |
|---|---|---|---|
| `serve`: too many refused writes | 6 of 14 runs | [Three faults of the nodes](bugs/refusals-on-a-store-with-one-write-a-second.md) | They are fixed. A start of three nodes draws 14 or 15 refusals, where it drew 23 to 32 |
| `serve`: "the log is merged and collected" | 3 of 11 runs on one core | If a pass of the collector falls between the last append and its merge, the log rests, and by design is collected only when its epochs end. Appends that lasted 6, 7.5, 8 or 9 s showed that | The test appends one more node after the merge. Both waits still share 60 s. `stored/resting_log_is_collected_late` keeps the old demand, and is expected to fail |
| `late_upload_corrupts_an_empty_partition` | 5 of about 165 runs | Its proxy delivered a dead node's receipt after the recovery, which shows [an open bug](bugs/receipt-that-lands-after-a-recovery.md) | It delivers the receipts that it holds first. When it did so with every request, it passed 114 of 114 runs. A new script always has the other order |
| `uploads_and_idle_connections_together…` | 3 of 87 runs, after a pause of 110 ms in its set-up | The poll used the connection that had created the tree. That was the oldest idle one, so the node closed it just as the request left. HTTP allows that | The poll is no longer repeated. Each has a new connection, which the full node must take |
| `idle_connections_make_way…`, as it first was | 1 of 145 runs at the lowest priority | Connection 71, which had sent a whole request, stayed open. A request that is read late makes its connection one of the newest, as had been guessed | A second test has the first workload again. It demands that every request is answered, that 88 connections close, and that the silent ones among the first 80 do |

Pausing whole processes at random found one cause in `serve`, and none in the tests of connections, whose client and server pause together. Blocking some of the server's threads found nothing either.
The lowest priority on a busy machine did, since it starves each thread by itself.
