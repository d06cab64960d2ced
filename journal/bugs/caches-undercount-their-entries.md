# The caches charged too little for an entry

**Found by** `aged_tree`, which allows a query node 1.25 times the memory after a week that it has after a day. It had passed by 10 kB. After the changes to the levels it failed by 2 kB, with 668 kB against 533.

**Cause.** We freed the node under an allocator that names each block's owner. 78 of the 135 kB of growth were in the caches of indexes and bodies, which a day does not quite fill. Their tables took 66 kB for about 340 entries, and each value had up to 72 bytes of headers. That is about 265 bytes for an entry, where 160 were charged. So a cache of small values passed its share by a quarter.

**A wrong guess.** Hash maps that never shrink. They grew by under 2 kB.

**Fix.** An entry is charged 256 bytes. The test's bound is unchanged.

**Cost.** A cache holds 96 bytes less of data for each entry.
