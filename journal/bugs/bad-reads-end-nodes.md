# Two seconds of garbled reads ended every busy node

- **Found by** the tester of the core's record of calls, a model.
- **Showed as** nodes that exited, each saying that the store was restored.
- **Cause.** A witness that failed its checksum ten times was taken for one that had gone back.
- **Fix.** Only a count that was read, and is lower, stops a node. A witness that cannot be read fails the calls that need it, and names the object.
- **Cost.** A node whose witness is really damaged gives errors until it is restarted, where it used to exit.
- **Test.** `a_witness_that_cannot_be_read_for_a_while_stops_no_node`; the script `bad_reads_end_every_node`.
