# A small ingest node needed a compact node

- **Found in** the project's own record.
- **Showed as** 429 after 2,048 commits to a partition, with no compact node and under 1.7 GiB.
- **Cause.** Such a node had no memory for merges, and never looked at its logs.
- **Fix.** It has 12% for merges, out of what was slack. It takes its log only when there is no compact node or they have left it waiting, and only as much at a time as that share holds.
- **Cost.** Its merges read the slots from the store, and make small runs.
- **Test.** `a_small_owner_merges_its_log_only_while_no_compact_node_does`; the script `small_ingest_node_needs_a_compact_node`.
