# Early batches took a slow link, and were then refused

- **Found by** the simulation's seeds 1000000811691 and 1000000810447, which passed on 0.6.0 and failed after unrelated fixes.
- **Showed as** appends that got retryable errors for over 90 s, on links of 20 kB/s.
- **Cause.** Two things waste such a link. A batch crosses it for up to 25 s, waits 2 s for the one before it, and gets `sequence_gap`. And [several nodes' batches time out together](all-begun-at-once-on-a-slow-link.md).
- **Fix**, of the first. For 30 s after a slow batch, a node asks the owner whether the next is early before it sends it. The longest wait in 1000000810447 fell from 93 s to 15 s.
- **What failed.** Giving the simulation's calls an age, as the server does, so that no 429 comes late: the seed failed at the same moment. Random rests after a batch has timed out, of up to three times its time:
  seven settings changed hardly any of the 21 hardest seeds, since the first round of timeouts is what costs most.
  With the fix, four settings of them still left both seeds failing, and saved one of 36 batches of the story of six nodes in 900 s.
- **Still open.** 1000000811691 still fails, for the second cause. It has moved from `failed-seeds.txt` to a test of its own, which is expected to fail. 0.6.0 passed it, by another history. 1000000811563, which 0.6.0 failed, now passes, but did so before this fix too.
  The question could also grant turns on the owner's link. That was not built: one batch at a time would slow links that are only a little slow.
- **Cost.** On such a link a forward takes one more round trip, and an early batch gets `sequence_gap` where it might have waited for the link. An owner of 0.6.0 cannot read the question, and is sent the batch.
- **Test.** `an_early_batch_is_refused_before_it_takes_a_link_that_is_known_to_be_slow`.
