# `import` leaves out a data frame's index of times

**Found by:** the tester of the clients, a model.

**How it showed.** A frame with an unnamed index of dates was imported with exit code 0, and no event had a time.

**Cause.** A column counted as row numbers by its name alone.

**Fix.** Its cells must be [whole numbers or missing](import-refuses-sound-files.md), and below a billion, which no frame's rows reach and times since 1970 have passed. Otherwise it is refused as any further column is.

**Cost.** Such a file needs `--columns time=` or `skip=`, with the column's name if it has one. So does an index of large ids.

**What no fix can see.** An index of the times 0, 10 and 20 has the same bytes as the row numbers of `frame[::10]`, which 0.4.0 promises to leave out. The script `index_of_small_times_is_left_out` is marked as open.

**Tests.** `what_is_ambiguous_is_refused_with_the_option_that_settles_it` and `an_index_past_any_row_number_is_not_left_out`; the scripts `import_drops_a_data_frames_index` and `index_of_whole_times_is_left_out`.

**Since then.** The doubt is [refused](../refusing-the-doubt.md), and a test in `crates/cli/tests/e2e` has replaced the open script.
