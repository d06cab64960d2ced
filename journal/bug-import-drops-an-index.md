# `import` leaves out a data frame's index of times

**Found by:** the tester of the clients, a model.

**How it showed.** A frame with an unnamed index of dates was imported with exit code 0, and no event had a time.

**Cause.** A column counted as row numbers by its name alone.

**Fix.** Its cells must be [whole numbers or missing](bug-import-refuses-sound-files.md). Otherwise it is refused as any further column is.

**Cost.** Such a file needs `--columns time=` or `skip=`, with the column's name if it has one. An unnamed index of whole times cannot be told from the row numbers of a filtered frame, and is still left out: the script `index_of_whole_times_is_left_out` is marked as open.

**Tests.** `what_is_ambiguous_is_refused_with_the_option_that_settles_it`; the script `import_drops_a_data_frames_index`.
