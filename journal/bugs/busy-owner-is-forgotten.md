# An owner whose commands were slow counted as idle, and took its partition over from itself

- **Found by** seed 1000000811520, once other fixes had shifted its history.
- **Showed as** appends that failed for 90 s on links of 20 kB/s. The trace has a takeover every 12 s on one node, each of which threw away the queued commits.
- **Cause.** An owner was used when a command began, and forgotten some time later, whatever was still running. That time is 20 minutes by default and 3 s in that seed, so real nodes are hardly touched.
- **A wrong guess.** Two developers first took it for [the open bug of many nodes on one slow link](all-begun-at-once-on-a-slow-link.md), since the last error came from there.
- **Fix.** An owner that a command holds is kept.
- **Tests.** `an_owner_whose_commit_is_slow_is_not_idle`, and the seed.
