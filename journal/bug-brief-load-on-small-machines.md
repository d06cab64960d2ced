# The brief's load on small machines (open)

**Found by** the runs of 0.4.0 on separate machines, which [docs/scale.md](../docs/scale.md#compaction) gives.

**It shows** on three 4-core machines of each role. The levels fall behind in six shapes, four miss 1.5M nodes/s, the query p99 reaches 5.5 s in keyed `hops`, and `scatter` retries.
At ten times the load refusals take up to 3.5 s. No answer is wrong.

**Not tried,** since lost data and wrong answers came first. The next step is to show it on one machine, with pinned cores and limited links, and to look for a second window that waits for memory that is free.
Until then its only test is the command in docs/scale.md.

**Takeovers of over 3 s** were listed with these, for two nodes and for a coordinator that dies with an owner. I could not show the first on real processes: with only two ingest nodes, and each frozen in turn,
appends went on after 1.4 and 1.5 s. The figures of 3.4 and 3.7 s are [the simulation's](liveness.md), for a hundred nodes and for a cut between two.
