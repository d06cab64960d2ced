# Small reads were hedged again and again on a link that they had filled

**Found by** seed 110. A query node with no cache and a link of 20 kB/s wakes from a pause to about 200 questions.

**It showed** as a search that had no reply after 90 s. No answer was wrong.

**Cause.** The link's estimate counts only transfers of 4 KiB or more, so a link that smaller ones fill never looked full. Each small body that was arriving got a hedge every 0.5 s, which made all others slower.

**Fix.** After its first hedge, a small read whose body is arriving shares one hedge a second with the node's others. Records count as small.

| seed 110, the query node | before | after |
|---|---|---|
| reads | 5,113 by second 90 | 3,993 in all |
| those of manifests | 473 | 212 |
| its last search ends | after second 90 | at second 58 |

That is one run of each, whose histories part soon after the pause.

**What I got wrong.** I first took it for a load that the link could not carry. Then I gave small reads the full link's hedge in 2.5 s. That was not run: a read that meets nine slow connections would need 20 s, and a test allows 15.

**Cost.** Where many small reads each meet two slow connections in a row, their third attempts come a second apart. That was not measured.

**Test.** `small_reads_that_all_arrive_slowly_share_their_later_hedges`, and the seed. The unit test was not run without the fix.
