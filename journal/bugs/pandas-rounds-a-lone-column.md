# pandas rounds the times of a lone column, or of a table's file

**Found by:** the project's own journal. **Still open.**

**How it showed.** Beside an event without a time, 2^62 + 1 came out as a float from `table["events"].to_pandas()`, and from a file of the table where the client was not imported.
So it did by way of a Polars frame.

**Cause.** [The client's conversion](pandas-rounds-nested-times.md) is named in the schema's metadata, which those routes drop or cannot use.

**The attempt.** As in [the command line's files](pandas-rounds-times-in-parquet.md), nodes that had both a missing time and one past 2^53 got `decimal128(19, 0)`, and calls took such
times back. That made these routes exact. It was undone, since it [broke ordinary programs](decimal-times-break-programs.md).

**Tests.** `test_a_lone_events_column_keeps_its_times_in_pandas` and `test_a_tables_file_keeps_its_times_in_pandas_without_the_client` are expected to fail.

**On the way.** No type is exact on every route, with pyarrow 27, pandas 3.1, Polars 2.2 and DuckDB 2.0. Decimals mend four and spoil one:

| route | `int64` | `decimal(19, 0)` | `timestamp[ns]` | `duration[ns]` |
|---|---|---|---|---|
| a lone column to pandas | rounds | exact | exact | exact |
| flattened by pyarrow, to pandas | rounds | exact | exact | exact |
| Polars to pandas, nested | rounds | exact | exact | exact |
| Polars to pandas, flat | rounds | exact | exact | exact |
| Polars to Python | exact | exact | rounds | rounds |
| DuckDB to Python, or nested to pandas | exact | exact | rounds | rounds |
| DuckDB to pandas, flat | exact | rounds | exact | rounds |

**Later.** What is open here is now listed in [the limits](../../docs/reference/limits.md), and its tests that were expected to fail are gone.
