# Samples let too many batches begin on a slow link

- **Found by** a tester of the fixes, a model.
- **Showed as** appends that stopped for 10 to 30 s, with hundreds of writers behind a link of 2 to 8 Mbit/s.
- **Cause.** A regression of [samples](slow-connections-forward-one-batch-at-a-time.md). One of a few packets fits TCP's first window, so it measured the link's delay and not its share, and each doubled the width.
  The simulation's links share evenly, and could not show that. A batch that failed within 2 s also counted as a quick arrival.
- **Fix.** A sample is a sixth of all the bytes on their way, over many connections. If it arrives in 0.6 s, the link carries those bytes in 4 s, however it shares. Only a real arrival is quick.
- **What failed.** A sixteenth, which allows 10 s of the link. A second tester still saw a standstill in one run of three: a hundred connections overflow a router's queue.
- **Rejected.** A bound on the number of batches: 32 of 200 kB need 26 s at 2 Mbit/s.
- **Cost.** While the width grows by samples, they add up to a third to the bytes sent.
- **Tests.** `neither_samples_nor_failures_begin_more_than_the_link_carries_in_time`; `stops/samples_flood_a_slow_link`, a race that is run by hand.
