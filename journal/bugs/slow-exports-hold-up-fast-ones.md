# Slow exports of large nodes held up fast ones

**Found by:** a tester of the fixes to queries, a model.

**How it showed.** Beside four clients that read 4 MiB events at 2 MB/s, an export took 21 s instead of 0.2 s.

**Cause.** [The fix for their memory](export-of-large-nodes.md) let a stream keep the shared budget for over 0.5 s while it waited for its client, at every part.

**Fix.** A stream copies the next 8 MiB, which is what an ordinary part may take of its place, and gives the budget back before it waits. For most parts that is all.
A longer rest stays in the budget until another stream asks for it, but at least as long as it took to make. Without that, two fast clients would make a part of 360 MB 45 times each.
So a slow client costs others at most twice the making of its part for each 8 MiB that it reads.

**Cost.** One more copy of up to 8 MiB for each part.

**Tests.** The scripts `slow_exports_hold_up_fast_ones`, `contending_exports_are_whole` and `large_nodes_export_memory`.
