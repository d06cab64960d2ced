# On a slow link, forwarded batches and scans were all begun at once, and none finished

**Found by:** a sweep of new seeds, after [the fix for small transfers](small-transfers-on-a-slow-link.md).

## Forwarded batches

**How it showed.** Twelve batches that needed a link for a minute were all given up after 28 s, again and again. A real owner cuts them sooner, once each comes slower than 64 KiB/s.

**Cause.** A node forwarded all its clients' batches at once. The reply showed only the sum of the link's time and the commit's, so it could not tell a slow link from a slow store.

**Fix.** The owner sends its reply's head once it has the batch. The bytes on their way to one node have a width, which follows those arrivals. No message changes.

**What failed.** A second batch at first always went, in case the first was lost. In seed 1000000811563 two then timed out together three times. After a slow one it now waits.
Then each began when the last was given up, with half of its own time left, and was given up in turn. So behind slow ones a batch is not begun after 5 s.

**What was rejected.** To send all at once and withdraw the late ones. After any pause of an owner, thousands would be sent and run twice.

**Cost.** A forwarded batch of 4 KiB or more costs its owner one more write, and a burst after a pause takes a few round trips to get up to speed. An owner of 0.5.1 or earlier sends its head only after the commit.
Such an owner, a lost batch and slow connections all held others back, until [samples](slow-connections-forward-one-batch-at-a-time.md) told them from a slow link.

**Still open.** Each node paces only its own batches. Those of several nodes, or of clients, share their owner's link, and all can still be given up together. An owner would have to receive bodies in turn.
`batches_of_many_nodes_that_share_their_owners_slow_link_are_saved` is expected to fail. So do [seeds 1000000811691](early-batches-waste-a-slow-link.md) and 1000000930123.

**Tests.** `forwarded_batches_that_need_the_link_for_longer_than_an_append_may_take_are_saved`, `neither_a_slow_store_nor_lost_batches_nor_a_frozen_node_hold_others_back`; the script `forwarded_batches_fill_a_slow_link`.

## Scans

**How it showed.** Three searches, each of which needed the link for 15 s, all outlasted their clients' 30 s.

**Cause.** A node began as many scans as it had memory and cores for, whatever its link.

**Fix.** While the replies that have begun need the link for over 2 s, a caller has one scan at a time, and all have three. The others get 429 within 2 s. Only bodies are measured, so a slow store refuses none.

**What was rejected.** To let scans wait for their turn. They hold memory and places that the one with the turn may need.

**Cost.** On such a link a caller's second scan gets 429 where both might have been answered.

**What is left.** Scans that are over 1.75 s old when the link falls behind all go on. So do scans that share a link which keeps up with each of their reads, however long they are.

**Tests.** `searches_that_share_a_slow_link_are_answered_in_turn`, `the_link_is_behind_while_replies_need_it_for_seconds_and_not_for_a_slow_store`, and the seeds.
