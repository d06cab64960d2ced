# An export that 0.4.0 imported is saved again under other ids

**Found by:** the developer of [the fix for two formats](same-nodes-imported-twice.md), a model. **Open without keys in 0.7.0.** An import now [compares the nodes themselves](../importing-what-is-new.md).

**How it showed.** Exit code 0, and every key named two nodes.

**Cause.** 0.4.0 named the stream after an order of siblings that went by the first file's ids. Another file cannot work that name out.

**Fix.** The file's first key leads to the streams that have it. One with as many nodes is read, and compared by a hash of subtrees, which no order changes. This replaces the comparison
by sending the nodes again, which needed the same order.

**Cost.** Each such stream is read until a node differs, 10,000 at a time. Finding its start takes up to 32 look-ups if the key is not its first node's.

**What stays open.** If no node has a key, nothing leads to the stream: no call lists streams or roots, and its name is one of as many as the siblings have orders. Only reading the whole tree at
each import would find it. An unfinished import of 0.4.0 is continued only by a file with its ids, since it cannot be told from a smaller file.

**Tests.** `nodes_that_a_stream_has_in_another_order_are_not_saved_again`; the script `export_with_other_ids_after_0_4_0_doubles`. `keyless_export_with_other_ids_doubles` is marked as open.
