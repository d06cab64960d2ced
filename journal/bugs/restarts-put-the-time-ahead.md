# Restarts put the cluster's time ahead, and a stale roster set it back

- **Found by** the core tester, a model. It came with [the fix for steps of the clock](newest-around-a-step-of-the-clock.md).
- **Showed as** a parent as a group's `newest`, and not its child: after ten quick restarts, 10 s in which the roster's writes were held, and one more restart. Every clock was right.
- **Cause.** A node that starts leaps to 1.7 s past the roster's time. If it then led, the leap stayed, and leaps added up. Only the roster remembered them.
- **Fix**, in `campaign.rs` and `clock.rs`. A node that is about to lead waits until that time has really come, and takes the leap back. The leap had also kept it ahead of members that still live, so it asks them for their time.
- **What failed.** At first every such candidate waited. `a_first_node_that_nobody_can_call_does_not_keep_the_others_apart` showed that a live coordinator then renews the roster first, for ever.
  So a node waits only for the first roster that it has read. After a later one the time steps forward, by up to 0.7 s.
- **Rejected on paper.** To acknowledge no stamp beyond the roster's: a stalled roster would stop all appends.
- **Cost.** After a restart within 0.7 s of the roster's last write, the first roster comes up to 0.7 s later. Members of 0.5.1 do not tell their time, so it reaches the new coordinator only with their first heartbeat.
- **Not covered.** A stale roster at a restart of all nodes while the time is ahead for another reason: the store's clock was set back, or 0.5.1 has leapt.
- **Tests.** `quick_restarts_neither_add_to_the_time_nor_set_it_back`; the script `newest_after_a_restart_from_a_stale_roster`.
