# On a slow store, no partition could be taken over

- **Found by** the tester of the core's record, a model.
- **Showed as** no stream opened in 130 s on a store that takes 3.5 s for each request (`slow_store_stops_every_takeover`).
- **Cause.** The 10 s that a contender races a busy owner began before it had read the log, which takes three rounds. So it gave up before its first write.
- **Fix.** They begin with the first write. No cost.
- **Test.** `a_partition_is_taken_over_on_a_store_that_takes_seconds_for_each_request`.
