# On a slow link, small transfers were copied until none finished

**Found by:** a sweep of new seeds (181005205, 181005359, and 20 of the 2,906 from 1000000810000 on).

**How it showed.** With links of 20 to 340 kB a second and a crowd of clients, a call was still failing after 90 s.

**Cause.** The bytes of each link were counted by transfer, from 20 s to 85 s. Most were waste:

| seed | link, kB/s | carried | of that |
|---|---|---|---|
| 1000000810314 | out, 20 | 19.5 | 12.5 for commits that were given up, and under 0.1 for those that landed |
| 1000000811332 | in, 100 | 100.9 | 70.8 for copies, and 13.3 for reads that were given up |
| 181005359 | in, 20 | 20.0 | 11.6 for copies |

The rules for slow links began at 64 KiB. A smaller transfer counted as lost when it was slow. It got a new copy at least every second, each of which slowed all others, and was given up at the deadline while its bytes were moving. The losers of races went on too.

**Fix.** A read whose body is arriving is not given up, and only one such read of a node has a copy. Nothing shows that a write is moving, so from 4 KiB on it has one copy at a time, and a commit goes on while the store answers other requests. The losers of a race that took half a second on the link are dropped.

**Cost.** A commit of 4 to 64 KiB whose first copy is lost too gets its second at five times its age instead of twice. A dropped loser costs its connection. Where several connections are slow in mid-body at once, their copies take turns, or come after 4 s of silence.

**Test.** `a_commit_that_needs_the_link_for_longer_than_the_stores_deadline_is_saved`, `reads_that_need_the_link_for_longer_than_the_stores_deadline_are_answered_and_waste_little`, and the seeds.

Forwarded appends and scans failed on such links for [causes of their own](all-begun-at-once-on-a-slow-link.md), and the one copy [proved too few](slow-replies-get-no-copy.md).
