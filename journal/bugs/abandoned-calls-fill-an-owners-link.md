# Many senders waste their owner's slow link

- **Found by** a developer, a model, who [put a loosened test's demand back](../restored-tests.md).
- **Shows as** six batches that need the link for 60 s and take 150 to 340 s, in 16 of 16 tellings, if half of the abandoned calls go on. With all reset, as the real transport does, they take 85 s. At 20 kB/s each way they need 120 s and take 396 to 465 s. All are saved.
- **Cause.** Not traced. The first case differs only in that attempts which nobody awaits still take the link.
- **Not fixed.** Nothing was tried. The second cannot meet 90 s while a slot has two copies.
- **Test.** `batches_of_many_nodes_are_saved_although_their_abandoned_calls_go_on` and `batches_of_many_nodes_that_reach_their_owner_in_a_minute_are_saved_in_time`, both expected to fail.
