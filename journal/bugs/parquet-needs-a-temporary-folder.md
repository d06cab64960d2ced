# Writing Parquet needs a writable `TMPDIR`

**Found by:** the tester of the command line's fixes, a model. Only a line of its report was left, so the case was built anew.

**How it showed.** `path -o x.parquet` and a piped export failed without one, where 0.4.0 worked.

**Cause.** Each file waited in a temporary one until the type of its times was known.

**Fix.** Nothing waits on disk. Rows in memory are looked at first. An export to a file starts again if it needs decimals, and one to a pipe makes a first pass over the snapshot.

**Cost.** Those two read the tree twice.

**Test.** `parquet_needs_no_temporary_folder`.
