# A slow export of large nodes took 2.5 times `--memory`

**Found by:** the tester of 0.3.0, a model.

**How it showed.** Four clients read, as JSON and at 1 MB/s, an export of nodes with 60 MiB of zeros each.

**Cause.** A stream's place was taken to hold a few parts of about 1 MiB. Once encoded, a part was in no budget, and here each was 360 MB. Unions did the same, also with spans of 16 MiB.

**Fix.** A part of over 4 MiB of nodes, or 8 MiB encoded, is kept only as the means to make it. It is made when its client is ready, in a budget for such parts, and handed over in copies of 64 KiB.
When another stream waits, it is dropped after a turn, and made again later with its hash checked. Merely keeping a reservation until the part was sent would have let one slow client stop the others.

**What is left.** One part is still made whole, but [without its escapes](node-larger-than-memory.md).

**Cost.** Large parts are not made ahead, and competing streams make them more than once. Paths have 10% of the replies' memory to lend to sockets, where they had 15%.

**Tests.** `streams_of_large_nodes_take_turns_and_a_stalled_one_holds_up_none`, and the script `large_nodes_export_memory`.
