# A group's `newest` was wrong under skewed clocks

**Found by:** the recorder's check of counts, which then exempted runs with wrong clocks by two seconds.

**How it showed.** With two ingest nodes' clocks a day wrong in opposite ways, a count named an older crash than the one that had just been acknowledged.

**Cause.** Partitions are compared by their slots' stamps. Each node set its clock by one stamp of the store, which has whole seconds, so two could stay over a second apart.
The same was true of any clock that was wrong by less than a second. And with right clocks, two commits in one millisecond were ordered by their slots' numbers.

**Fix.** Members follow the coordinator's clock, whose reading comes with each heartbeat's answer. A coordinator that has just started takes the members' time over, so a failover moves
nothing. A slot is acknowledged at least 3 ms after its stamp, which is more than the clocks differ.

**Not taken.** Finding the edge of the store's second takes many writes, is no finer than a write, and does not join several stores. Telling every owner of each commit would make appends wait for the slowest node.

**What it rests on.** The quickest heartbeat takes less time than a commit. [Steps of the time](newest-around-a-step-of-the-clock.md) were fixed later.

**Cost.** An append takes at least 3 ms, which shows only on a local store. Heartbeats and their answers have one more field.

**Tests.** The story `the_newest_crash_is_the_last_committed_whatever_the_clocks_and_however_fast_the_store`, and the script `newest_is_wrong_under_skewed_clocks`. The recorder has lost its exemption, and `rootline chaos` now checks the order too.
