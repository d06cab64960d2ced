# Appends were acknowledged into a partition that a short restore had lost

- **Found by** the tester of the core, a model.
- **Showed as** a 200, and then a 404 for the node, after a failover that lost a growth or the tree's creation. `verify` called the tree sound.
- **Cause.** A takeover and a commit looked at the witness, which misses a loss of under 4 s, and at the log, of which a new partition has none. The descriptor came from the cache.
- **Fix.** A takeover reads the descriptor before its fence, and again after it for a failover in between. An old partition may lose a new bank, so after a growth commits read it too,
  until one has done so after a slot that is younger than the last growth: from then on the look at the slots covers it. With several stores they go on until the witness has risen twice.
  A node that finds fewer banks than it knew stops.
- **Wrong guess.** Leaving the second read to the first two commits. A story saw appends resume 31 ms too late after a kill.
- **Cost.** Two reads for each takeover and two for each owner at a growth, beside reads that were made anyway. With several stores, one for each commit of the next 8 s.
- **Test.** `nothing_is_acknowledged_in_a_partition_or_a_tree_that_a_short_restore_has_lost`; the script `append_to_a_partition_that_a_restore_lost`.
