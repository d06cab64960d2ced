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

## Still open: forwarded appends

A node forwards all its clients' batches at once. If together they need the link for longer than an append's 28 s, all are given up and sent again, and a stream's small batches overtake its large ones and get `sequence_gap`. In seeds 1000000810447, 1000000811520, 1000000811563 and 1000000811691, the distinct batches were 0.6 to 1.4 MB and the links carried 1.5 to 2.4 MB of them. A link carries 1.8 MB in the 90 s, so the test is not wrong. Which of these seeds fail changes with the engine's timing.

Two designs were considered, and neither was built. A width for forwards, like that for commits, needs to tell a slow link from a slow commit, and the reply shows only their sum: it would cut a slow store's appends to one at a time. Compressed batches need a new message between nodes, and help only with data that compresses. The cure is a transport that reports when a call's body has left.

`forwarded_batches_that_need_the_link_for_longer_than_an_append_may_take_are_saved` is expected to fail.

## Still open: scans

A node begins as many searches as it has memory and cores for, whatever its link. They share the link evenly, so all may outlast their clients where each alone would not. Seed 1000000812111 ends so under some timings. No fix was tried.
`searches_that_share_a_slow_link_are_answered_in_turn` is expected to fail.

The twelve seeds with links of 20 kB a second are not in `failed-seeds.txt`, since any of them may meet one of these two causes.
