# Lines that followed a spool's loss were taken for the lost ones

**Found by** reading the agent's new `--accept-loss`, before the release.

**How it showed.** The spool lost its last record, whose node the cluster had saved. The agent was started with `--accept-loss` during an outage, spooled a new line, and was restarted.
That line then counted as saved, and was never sent. Its child was saved below the lost record's node. The agent exited with 0.

The manual says to use a new spool after such a loss, but nothing enforced that. A spool that goes back to an older copy needs no option to get there.

**Cause.** A node's id follows from its number in the spool, and a new node gets the number of a lost one. At a start, the old stream's seal says how many numbers are saved.
The agent capped that by the spool's length at that start. But it kept the cap only in memory, so the next start raised it over the new nodes.

**Fix.** The cap is stored with the numbering before any line is taken, and stays until a new stream is opened. It replaces the one in memory.

The window had the same flaw. Its file could name a lost node's key for a number that a node without a key had since taken. Replaying such a node now clears the slot.

**Not chosen:** refusing new lines with `--accept-loss`. The next start without the option would take them, and an older copy is not noticed at all.

**Tests.** `lines_that_follow_an_accepted_loss_are_not_taken_for_the_lost_ones`, and `a_lost_nodes_key_does_not_name_the_keyless_node_that_has_taken_its_number`.
