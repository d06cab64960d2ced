# A damaged witness stopped a node's appends for good

- **Found by** the tester of the cluster's changes, a model. It came with [the fix for bad reads](bad-reads-end-nodes.md), and was never released.
- **Showed as** a ready member that kept its partitions and refused their appends, with a final `corrupt` for a sound tree.
- **Cause.** An unreadable witness no longer stopped its node, and nothing else dealt with it.
- **Fix.** The refusal is retryable. After three failed raises the node looks whether the stored bytes are at fault: ten reads agree, and the roster reads well before and after. Then it stops, and others take over.
  Writing the witness again was rejected, since its count is unknown and may have shown a restore.
- **Cost.** Its partitions wait for about 10 s, and the node must be started again.
- **Test.** `a_node_whose_witness_is_damaged_for_good_leaves_its_partitions_to_another`; the script `damaged_witness_stops_appends_for_good`.
