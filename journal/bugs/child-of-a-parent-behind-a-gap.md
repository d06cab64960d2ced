# A child was acknowledged below a parent that lay past its log's end

- **Found by** seed 3500720013871, in the release's last sweep.
- **Showed as** an append that was acknowledged 60 ms after a failover of 0.3 s, and that `recover` then gave up. It counts such a node, and keeps it in `strays/`.
- **Cause.** The failover lost two slots of one owner, whose next slots landed behind that gap and were never acknowledged. A client named a node in them as a parent. The child's owner read it from the log, and then looked for the slots before it. `still_has` passes a gap that holds none of the parent's partition's pieces, so that a lost slot costs other trees nothing. But for every other reader, a gap at which a whole record ends is the log's end.
- **It needs** a parent that its own writer has had no answer for, before its owner notices the failover.
- **Fix.** At such a gap the check reads the log's record. If that is whole, and ends at a missing slot between the epoch's anchor and the piece, the answer is a retryable error.
- **Cost.** A few reads, only beside a missing slot.
- **Left, by reading.** With several stores no record counts as whole, so nothing changes there.
- **Test.** `a_child_of_a_parent_that_lands_behind_a_failovers_gap_is_refused_or_lasts`, which failed first.
