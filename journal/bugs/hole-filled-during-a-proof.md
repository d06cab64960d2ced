# A hole that was filled during a proof hid a node

**Found by:** a sweep of new seeds (2000000815406).

**How it showed.** A path was refused with `unknown_node`, although its node's slot was stored and a query had been given it. That slot was the log's last, and was never acknowledged. An earlier slot had been lost, and was put back during the query.

**Cause.** A proof finds a missing slot, and then asks the store how far the log has surely come. It compared that with the end of the node's view. But another reading had meanwhile taken the slot that was put back and the next one. So the view was as long as the record of the log's end asked, and the hole passed for the end, though nobody had read on to the real one. Acknowledged nodes were never at risk, since the record covers them.

**Fix.** The proof compares with the slot that it has itself found missing, and reads the log again if the log has passed that.

**A wrong guess.** A second slot was lost in that seed, and the last one seemed to be taken for a stray. The second loss plays no part.

**Cost.** One more reading of the log, where a slot and the record both land between a proof's two rounds.

**Test.** `a_gap_that_is_filled_during_a_proof_hides_no_node_that_was_shown`.
