# A stop after a restore saved resent lines twice

**Found by** a tester, which is a model, with a gateway that refused to open streams.

**How it showed.** The agent reported a loss, took the lost lines anew, and was stopped before it had a new stream. After its next start, six keys named two nodes each.

**Cause.** The keeper heard of the loss at once, but the numbering reached the disk only with the new stream. The next start took the lost nodes, which were still in the spool, for unsent ones.

**Fix.** `end_streams` stores the numbering before it tells the keeper. That costs two syncs for each loss.

**Test.** `tests/repro/agent/stop_after_a_restore_saves_resent_lines_twice.py`.
