# pandas rounds the times of a Parquet file

**Found by:** the journal, and the tester of the clients, a model.

**How it showed.** `read_parquet` rounded times in nanoseconds if one event had no time.

**Cause.** pyarrow makes floats of integers inside a list that have a null among them, and no metadata reaches there.

**Fix.** A file with both a missing time and one past 2^53 has `DECIMAL(19,0)` times.

**Cost.** The tree may be [read twice](parquet-needs-a-temporary-folder.md). A program may meet either type, and DuckDB's `.df()` makes floats of a decimal column unless it is cast to `BIGINT`.

**Test.** `times_are_decimals_only_where_pandas_would_round_them`; the script `pandas_rounds_times`.
