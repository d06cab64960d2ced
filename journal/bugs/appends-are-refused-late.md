# Appends were refused after up to 9 s, and a light caller for a greedy one's queue

**Found by:** the recorder's `overload` scenario. The light caller was a developer's lead, a model's.

**How it showed.** On a busy machine, 141 of 747 refusals of appends took over 2 s, nearly all with "too many appends in flight".

**Cause.** Each bound refused an append however old it was. It could wait at the door, be forwarded, wait as long at the owner's door, for a takeover, for its parents and for
earlier batches, and only then find no memory. The owner also did not know whose a forwarded append was, and gave each a turn of its own, so a greedy caller that went through another node passed everyone.
And the early refusal at the door went by all that waited, although callers take turns.

**Fix.** A forwarded command names its caller and its age in the call's query string, which 0.5.0 passes over. The owner's door allows it only what is left of the wait. An append that is
over 1.75 s old is not refused at the door, for memory, or for being early, but waits. One of a few callers that has no other append waiting is not refused early.

That query string [was at first never sent](forwarded-age-is-never-sent.md).

**A wrong guess.** Waiting for the one budget would have been simpler. But a node holds it while it forwards, so two nodes that forward to each other could wait until their deadlines. Owners wait for a budget of their own.

**Cost.** An eighth more memory for appends, which is 2% of `--memory`, or one batch. An append that is forwarded after a long wait is refused sooner.

**What is left.** These still refuse an append of any age: a compaction or a link to the store that is behind, the pool of bodies when a compressed one proves larger, and the pools for calls between nodes.

**Tests.** `a_batch_that_finds_no_room_is_refused_in_time_or_waits_and_no_forwarded_one_keeps_it_out`, `a_forwarded_append_is_refused_in_time_or_not_at_all`, `a_forwarded_command_keeps_its_caller_and_its_age`
and `a_light_caller_is_not_refused_early_for_a_greedy_ones_queue`.
