# A node that had been paused set the cluster's time back

- **Found by** the core tester, a model. It came with [the fix for steps of the clock](newest-around-a-step-of-the-clock.md).
- **Showed as** a parent as a group's `newest`, and not its child. One of two ingest nodes was paused while the other restarted five times or more, and took over when that had died.
- **Cause.** Each start without a live coordinator puts the time up to 1.7 s ahead. Only a heartbeat passed that on to a running node.
- **Fix.** A running node catches up with the time in each roster that it reads. If it replaces a coordinator that it has never heard, it goes on from 1.7 s past the roster's time, as [a node that starts](restarts-put-the-time-ahead.md) does.
- **Rejected on paper.** To add the 1.7 s at each read: two nodes that are cut off would drive each other's time ahead. To take the time from a log's last slot, as the finder also proposed:
  a restored tree, or one that a wrong clock stamped under 0.4.0, would put the whole cluster's time ahead for good.
- **Cost.** After such a step, acknowledgements wait up to 0.6 s.
- **Fixed later.** [A slot that the node stamps as it wakes](newest-as-a-paused-node-wakes.md).
- **Test.** The script `newest_after_a_paused_node_takes_over`.
