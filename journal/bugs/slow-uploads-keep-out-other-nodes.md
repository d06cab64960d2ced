# Slow uploads kept out `/healthz`, paths and other nodes

**Found by:** the tester of the door, a model.

**How it showed.** Beside 4,000 writers whose bodies took 6 s, every request waited 6 s before its first line was read.

**Cause.** Every parked connection queued for one of a few places to wake, which a slow body kept for 500 ms.

**Fix.** The queue is gone. It bounded the buffers of bodies that no pool counted, and [those now have none](refused-uploads-pass-the-memory.md).

**Cost.** The queue also throttled those writers. Now more of them meet the pool of appends, and get 429: 11,941 of 17,061 at 256 MiB, from 1,000 of 16,881.

**Test.** The script `slow_uploads_keep_out_other_nodes`: the medians are now 0.00, 0.00 and 0.11 s.
