# An import learned late that its file was too large

**Found by:** a review (by a model) of the known issues.

**How it showed.** An import takes 20 bytes for each node of an edge list, and 112 for each of an export. It compared that with the machine's memory only after it had sorted the whole file and gathered an export's ids and births, which could already pass the memory.

**Fix.** The manual states the limit. An export's nodes are counted while they are read, and a Parquet export's by its footer. An edge list's rows may come in any order, so its nodes are known only after the sort, but they take no memory until then.

**Not built.** Ordering a forest on disk would make the memory constant. It needs list ranking in several sorts, and the comparison and the record would have to move to disk too. So `import_memory_grows_with_the_file` still shows the growth.

**Test.** `an_export_that_does_not_fit_is_refused_before_its_end_is_read`.
