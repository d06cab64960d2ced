# An append that outran the news of a death waited up to 0.6 s more

- **Found by** a developer, a model, in two stories that failed with the fixes for owners that [commit nothing](owner-that-commits-nothing-keeps-partitions.md) or [take no new connection](owner-without-new-connections.md).
  Those fixes caused neither failure. They only changed which history a seed stands for.
- **Showed as** a wait of 1.567 s in seed 2 of `appends_resume_within_a_second_and_a_half_of_a_kill`. Without those fixes, seeds 25, 32 and 86 of the first hundred failed, with a takeover that began 0.3 to 0.6 s after the news.
- **Cause.** A node that forwards an append pauses ever longer while the owner is dead. The news of the death ends the pause, but the append can reach the new owner before the news does, and is turned away. The next pause was still the long one, of 0.2 to 0.6 s.
- **Fix**, in `ingest/route.rs`. The pauses start short again with each new roster. The story then passed seeds 0 to 249, with either victim.
- **Cost.** A few more tries of each waiting append after a change of the roster.
- **Not covered.** A takeover and its first commit take some 20 rounds, so on that story's store slow rounds alone can come near its bound. Seed 58 took 1.568 s before the fix, of which the refusal cost 0.07 s.
- **Test.** `an_append_that_outruns_the_news_of_a_kill_is_soon_sent_again`. Without the fix, two of its 32 seeds take over 0.33 s after the news, where it allows 0.2 s.

## The other story was wrong

`an_abandoned_opening_goes_to_one_caller_and_to_none_after_a_restore` opened two streams at once, and wanted the abandoned one to go to the caller that it polled first. Nothing promises that, and the simulation
puts off one step of a task in twenty, so the second caller can overtake. The story failed in 10 of 300 seeds without those fixes, and in 26 with them.

It now wants the two callers to get exactly the abandoned stream and the next, in either order, for one commit. It checks the order with two callers in turn. It passes seeds 0 to 299.

**A wrong guess:** that clients' calls have a latency in the simulation, which would reorder them. They have none.
