# Joined Parquet files pass if the last has a column that is left out

**Found by:** the tester of the command line's fixes, a model. Only a line of its report was left, so the case was built anew.

**How it showed.** Only the first part was saved, with exit code 0, where the later one had pandas' index or a column in `--columns skip`.

**Cause.** The seam was sought only behind the described bytes. That column's reached past it, and were never read.

**Fix.** As many bytes are undescribed as come before the last part, so the seam is also sought within that many of the start.

**Cost.** None.

**Test.** The script `joined_parquet_with_a_skipped_column`.
