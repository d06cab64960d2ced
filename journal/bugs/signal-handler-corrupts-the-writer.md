# A signal handler corrupts the Python writer

**Found by:** the tester of the clients, a model, and a model's trial of public reports.

**How it showed.** A timer's handler appended or waited while the main loop was appending. Nodes were dropped, ids named other nodes, and `close` succeeded.

**Cause.** `add` read the batch and the id, and then added the node. The re-entrant lock let a handler in between.

**Fix.** A node gets its id by one `setdefault` on a batch's first free slot, and callers hold no lock: see [the design](../python-writer-without-locks.md).

**Cost.** See the design.

**Test.** `test_an_id_is_its_nodes_wherever_the_writer_is_interrupted` and `test_a_node_that_meets_a_close_is_saved_or_refused` in
`python/tests/test_interrupts.py`; the script `signal_handler_corrupts_writer`.
