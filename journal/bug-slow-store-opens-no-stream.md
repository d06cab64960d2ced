# A very slow store opens no stream in time (open)

**Found by** the tester of [the record of a log's end](bug-last-slots-lost-with-their-owner.md), whose fix caused it.

**It shows** while every request to the store takes 5.5 s. None of ten tries opened or sealed a stream within a client's 30 s, where 0.4.0 managed six of eight. A caller that waits for 60 s gets through.

**Cause,** as read. The record adds rounds to each commit. Only an append outlives its request, so an opening or a seal starts again with each try.

**Not fixed.** The fix stays, since the old bug hid lost nodes. Openings and seals could outlive their requests as appends do.

**Test.** The script `slow_store_opens_no_stream`, by hand.
