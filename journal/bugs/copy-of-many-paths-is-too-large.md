# `copy-paths` fails on many interleaved paths

**Found by:** a second tester of the clients, a model.

**How it showed.** 10,000 paths of 200 interleaved nodes failed for good with "ask for fewer paths at once".

**Cause.** The leaves were always asked for in groups of 10,000.

**Fix.** A group that gets `too_large` is halved, and later ones stay that small.

**Cost.** None.

**Test.** The script `copy_of_many_paths_is_too_large`.
