# A log on a very slow link is given up again and again

**Found by:** seed 1000000810447 of the simulation, which passes at 4b942d6d.

**How it showed.** After a surge on a link of 20 kB/s, with a store deadline of 1 s, appends were still refused after 90 s. No answer was wrong.

**Cause.** A trace of seed 1000000811691 showed a slot of 3 kB that missed its deadline twice, on a link that it shared, while the store answered every read. No other request of that log had succeeded meanwhile, which `Writer::persist` took for an outage. Each new log then sent all batches again.

**Fix.** It also repeats the request while the store answers any other of the node's, for as long as a caller waits, which is 28 s. A write of the record that nothing waits for never ends the log.

**Cost.** An owner whose uploads hang for good gives its log up after 21 s, and not 14.

**What is left.** Seed 1000000810447 still fails in some timings. In one, a slot of 2 kB was begun 24 times, and never passed the crowded link within the deadline of 1 s. I gave each repeat twice as long, but the seed still failed, so that was left out.

**Tests.** `slow_commits::a_log_outlasts_several_deadlines_while_the_store_answers` shows the fixed part. `a_log_on_a_very_slow_link_is_not_given_up_again_and_again` is expected to fail.
