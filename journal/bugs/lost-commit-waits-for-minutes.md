# After one slow commit, a lost one waited for minutes

- **Found by** the tester of the cluster's changes, a model. It came with [the fix for full links](full-link-saves-nothing.md), and was never released.
- **Showed as** a partition that took no append for over 70 s on a store that was well.
- **Cause.** The last slow commit's time for each byte was kept for ever, and scaled up to a larger commit although it had been latency. No copy was sent for twice that.
- **Fix.** A slow commit counts only for as long again as it took, and is never scaled up. A copy is due at least every 40 s.
- **Cost.** A link on which one commit takes over 40 s also carries copies of it. That was not measured.
- **Test.** `a_lost_commit_is_copied_soon_although_an_earlier_one_was_slow`; the script `lost_commit_waits_for_minutes`.
