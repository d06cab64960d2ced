# The brief's load on small machines (open)

**Found by** the runs of 0.4.0 on separate machines, which [the figures on many machines](../scale-to-0.7.0.md#compaction) gives.

**It shows** on three 4-core machines of each role. The levels fall behind in six shapes, four miss 1.5M nodes/s, the query p99 reaches 5.5 s in keyed `hops`, and `scatter` retries.
At ten times the load refusals take up to 3.5 s. No answer is wrong.

**Tried** on one machine: `shuffle` at 500,000 nodes/s for three minutes, with one compact node of 1 GiB pinned to four cores, and a build that logged each long wait for memory.
Other programs shared those cores, so the times are too long. The lag rose to 140 s, and the node used about one core.

- A second window does wait for memory, for 16 to 51 s. But that is not free: a full window reserves all 330 MiB of it, and the process held 800 MiB of its 1,024.
- Smaller jobs wait behind both, for up to 61 s. Merges of the log also ran one at a time, each with 95 of their 122 MiB.
- So memory, and not cores, bounds what such a node does at once. Smaller windows would read the same blocks more often. That is tuning, and was not done.
- No partition moved in those runs. The retries of `scatter` were not reproduced, and reading the balancer showed no move without a gain in CPU. It does not count the cache that a move leaves behind.

**Tests.** The scripts in `tests/repro/load`, by hand. They need the whole machine, and have run only with `--control`, so it is not known that each fails at that size.

**Takeovers of over 3 s** were listed with these, for two nodes and for a coordinator that dies with an owner. I could not show the first on real processes: with only two ingest nodes, and each frozen in turn,
appends went on after 1.4 and 1.5 s. The figures of 3.4 and 3.7 s are [the simulation's](../liveness.md), for a hundred nodes and for a cut between two.
