# One node's JSON passed `--memory`

**Found by:** the developer of [the fix for large exports](export-of-large-nodes.md), a model.

**How it showed.** A node with 56 MiB of control characters has 336 MiB of JSON. Its path took a query node of 256 MiB past that.

**Cause.** A part of a reply holds at least one node, and was made whole before it was sent. Paths, exports, unions and pages of searches all did so.

**Fix.** A part with over 4 MiB of nodes is held with one byte in place of each escape, and is spelled out 16 KiB at a time as it is sent. Those bytes are in no JSON that we write,
so caches, hashes and chunks need not know which parts are packed.

**Not taken.** Cutting parts between events needs a part's rows until it is sent, in four senders.

**Cost.** Every JSON reply of nodes is scanned once more. A node still exists about three times while its part is made, so the largest need a query node of 256 MiB.

**Tests.** `a_large_part_is_held_packed_and_sent_as_the_plain_one`, and the script `node_larger_than_memory`, which now asks in all four ways.
