# `copy-paths` fails on many interleaved paths

**Found by:** a second tester of the clients, a model.

**How it showed.** 10,000 paths of 200 interleaved nodes failed for good with "ask for fewer paths at once".

**Cause.** The leaves were always asked for in groups of 10,000.

**Fix.** A group that gets `too_large` is halved, and later ones stay that small.

**Cost.** None.

**Test.** The script `copy_of_many_paths_is_too_large`.

## The script fails on a starved machine

It failed once in CI, beside many builds, with "the node does not answer". On two cores that it shared with six busy loops and a load of 70, it failed in the same words.
The query node runs at a niceness of 8, and its compute threads at 12. So its first union took 108 s there, where it takes 3. Then one probe of `/healthz` got no answer in time, and the client's 60 s for retries were over.

Nothing was changed. That is the documented, retryable end for a node that gets a fortieth of the CPU that it needs. With a load of 70 on all 32 cores the command took 10 s, and no probe took over 0.2 s.
