# `import` leaves out a frame's index of even times in Parquet

**Found by:** the tester of the clients, a model.

**How it showed.** After `set_index("time").to_parquet()` with evenly spaced ticks, no event had a time.

**Cause.** pandas writes such an index only into the file's metadata, and the header came from the schema alone.

**Fix.** An index there is refused if it has a name that no column has, or begins at a billion or more.

**Cost.** Such a file needs `index=True`, or `--columns skip=`. Reading the times would save a file twice that an earlier release has imported without them.

**Tests.** `an_index_that_is_only_in_the_metadata_is_not_left_out_unasked`; the script `index_of_even_times_is_lost_in_parquet`.
