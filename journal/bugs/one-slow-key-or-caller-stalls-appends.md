# One slow key, or one caller, stalls other appends

**Found by** testers of owners and of load, both models.

## A slow descriptor, or a forwarder's slow witness

Scripts: `owners/slow_descriptor_stalls_appends` and `owners/forwarders_slow_witness_stalls_appends`. With a key that took 4 s, appends waited 8 to 12 s again and again. A descriptor's renewal had 2 s, and then every append waited for it.

Appends to an open tree now go on while a renewal is in flight or has just ended, since a drop or a close stops the owners itself. Reads still wait, and so does everything once a renewal has failed. The longest waits are 0.3 and 0.4 s. Test: `appends_wait_for_no_slow_descriptor_nor_for_their_forwarders_witness`.

## Large batches

Script: `load/large_batches_keep_out_other_callers`. One batch could take all the room for appends, so another caller's small one was refused in 69 of 89 tries.

An eighth more is now kept for callers that hold little, which costs 2% of the memory. None was refused. Test: `a_batch_that_takes_all_the_room_keeps_out_only_its_own_callers`.

## Still open

`load/heavy_tree_starves_other_trees`. Tried: while several callers append, refuse one whose bytes in flight need the link for over 0.4 s, and never refuse a light one. The light tree then saved 13 of 120 batches and not 3, with no refusal, and its slowest still took 13.8 s. The likely reason is that the link's rate is known only once a transfer has been slow, and by then 300 MB are in the log's one line. It was taken out again. A caller needs a window that starts small and grows with its acknowledgements, or heavy partitions need a log of their own.

`owners/slow_witness_stalls_appends`. Not tried. The commits succeed, so nothing moves. A listing has the witness's ETag, and could stand in for a slow read.
