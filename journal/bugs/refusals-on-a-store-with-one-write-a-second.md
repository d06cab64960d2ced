# Nodes drew needless refusals from a store that takes one write a second

- **Found by** the `serve` tests, which had failed once with no record of the case. A developer, a model, ran 0.8.0's in a loop on a busy machine, where 6 of 14 runs failed.
- **Showed as** 30 to 46 refused writes in `a_cluster_learns_that_an_s3_store_takes_one_write_a_second`, which allows 29. With processes paused for up to 0.3 s at random,
  `a_node_on_google_…_never_writes_a_name_twice_in_a_second` also had one.
- **Causes.** A proxy listed the refused keys.
  1. A start whose write of `stripe` was refused began again after a tenth of a second. Three nodes drew 11 or 12 refusals so.
  2. The probe's four racing writes were hedged, before any refusal had shown the limit. That added up to seven for each node, by how busy the machine was.
  3. A name's next turn counted from when its last write was sent. If that took over 0.1 s longer to arrive than the next, the two were less than a second apart.
- **Fix.** A marker's write that gets a 429 waits out the interval. The probe's writes get no hedge within it. The next turn comes at least a second after the last answer.
- **Cost.** On such a store, a write that takes over 0.1 s delays the next one to its name by the excess. On any store, a lost write of the probe delays a start by 1.1 s.
  Nodes that join together still collide on the roster, which drew up to five refusals.
- **Wrong guesses.** Reading the 35 tests gave a dozen suspected races, such as a witness that is written again while the test empties the bucket. None of those struck in 47 runs.
- **Tests.** Those two, with their limits unchanged; `a_write_that_reached_the_store_late_is_not_followed_within_a_second` and `the_writes_that_look_for_a_limit_on_rewrites_get_no_hedge_within_a_second`.
