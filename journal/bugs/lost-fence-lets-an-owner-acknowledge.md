# A lost fence let a replaced owner acknowledge

- **Found by** the project's own journal.
- **Showed as** acknowledged nodes that no reader found.
- **Cause.** Winning a slot was taken for a commit, though only the fence's presence makes it one.
- **Fix.** After a commit that followed a silence or took over 0.4 s, the owner reads the next slot and the manifest, and acknowledges only if the log has not gone on without it. Slots of an epoch that succeeds the view's own are no longer strays, so its write cannot disown its successor's.
- **Cost.** One more round of reads in a quiet log's acknowledgement. None in a busy log.
- **Test.** `a_replaced_owner_acknowledges_nothing_although_its_successors_fence_is_lost`; the script `lost_fence_lets_replaced_owner_acknowledge`.
- **Left.** The check is skipped by the clock: a takeover, a merge and the fence's loss within 0.8 s would pass.
