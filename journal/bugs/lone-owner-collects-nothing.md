# With no compact node, the owner of a light log collected nothing

- **Found by** restoring a check that fa1722c had dropped from a story: fewer than 1,024 slots after 15 minutes.
- **Showed as** merged slots that stayed until a compact node came back.
- **Cause.** The owner's visit ended with its merge, 12 s before the garbage was due, and the next began that wait afresh.
- **Fix.** An owner that is alone stays until the garbage is gone.
- **Cost.** Meanwhile it merges its log as often as a keeper would.
- **Test.** `a_small_owner_merges_its_log_only_while_no_compact_node_does`.
