# Each new pattern stays in the cache, unweighed

**Found by:** the tester of the write path, a model.

**How it showed.** One client asked for a small path with another `regex` each time, and the query node grew without end.

**Cause.** The cache of parts had the whole filter in its keys, with the compiled pattern and its search caches. It weighs only values.

**Fix.** The keys hold the SHA-256 of the filter. A weaker hash would let one reader plant another's answer. The key's type is now `Copy`, so it can hold no memory of its own; that also covers a long `contains` or many kinds.

**Cost.** One hash for each path query that uses the cache.

**Test.** The script `path_filters_stay_in_the_cache`.
