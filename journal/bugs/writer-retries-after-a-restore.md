# After a restore, a Python writer retries a saved batch for ever

**Found by:** a later tester of the clients, a model.

**How it showed.** The server saved the batch and answered 200, but `close` kept saying that no node was saved.

**Cause.** A restored tree takes appends to its old streams, under a new incarnation. The writer took such a receipt for a stray server's.

**Fix.** It asks the given nodes for the incarnation. If they name the one in the receipt, it ends with `Conflict`, and points to `seal`.

**Cost.** The writer ends even if the restore lost nothing.

**Tests.** The script `writer_retries_for_ever_after_a_restore`.

**On the way.** Going on under the new incarnation would also accept a test copy in another cluster. The Rust writer already ends at its deadline, but its message still blames another server.
