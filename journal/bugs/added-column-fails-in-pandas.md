# A path with an added column fails in pandas

**Found by:** the tester of the Python client's fixes, a model.

**How it showed.** `to_pandas` raised for a path with an added float `time` or text `parent`. It came with [the fix for nested
times](pandas-rounds-nested-times.md).

**Cause.** A path's metadata named dtypes for columns that it does not have.

**Fix.** It names only `events`.

**Cost.** None.

**Test.** `test_a_path_takes_any_added_column_into_pandas`; the script `path_with_own_time_column_fails_in_pandas`.

**On the way.** `import rootline` still imports pandas. pyarrow imports it for the first array that it builds, so with 0.4.0 a worker had it too after its first
batch. Only a process that neither writes nor reads would gain, and there a table from a pickle or a file would be rounded.
