# One count with `preceded_by_contains` froze a node

**Found by:** the tester of questions, a model.

**How it showed.** Beside such a count of 4 million nodes, a path of 10 nodes in another tree took 2 s.

**Cause.** The census of earlier events was listed on the I/O threads, with a step for each ancestor in each node's block, and many groups were listed before it was found too large.

**Fix.** Hits are counted before they are listed, so at most 100,000 are, and that runs on the compute threads, a run of ids at a time. The same mistake was in two more places: finding where a hit leaves a path
walked its whole block, and now searches it, and a block's earlier events were matched on an I/O thread.

**Cost.** None.

**Test.** The script `preceded_by_contains_freezes_node`.
