# A small node refused `bugs` for ever

**Found by:** a model, in an earlier review. It was a known issue.

**How it showed.** A node with under 8 MiB for queries gave every `bugs` call on a large tree a retryable error.

**Cause.** A query whose answer finds no room starts again with memory set aside. The task that makes the table was no query, so nothing started it again.

**Fix.** It runs as a query of its own.

**Test.** `a_node_with_very_little_memory_makes_a_large_table`, which was expected to fail.

**Cost.** On a full node, the task is now refused after 1.5 s, as its callers would be.
