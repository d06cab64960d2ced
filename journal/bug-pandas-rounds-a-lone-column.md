# pandas rounds the times of a lone column, or of a table's file

**Found by:** the project's own journal.

**How it showed.** Beside an event without a time, 2^62 + 1 came out as a float from `table["events"].to_pandas()`, and from a file of the table where the client was not imported.
So it did by way of a Polars frame.

**Cause.** [The client's conversion](bug-pandas-rounds-nested-times.md) is named in the schema's metadata, which those routes drop or cannot use.

**Fix.** As in [the command line's files](bug-pandas-rounds-times-in-parquet.md), nodes that have both a missing time and one past 2^53 get `decimal128(19, 0)`. Calls take such times back.

**Cost.** A program may meet either type: `as_py` gives a `Decimal`, and `concat_tables` refuses a mix until it is cast. `Tree.export` must name its schema first, so it reads
every snapshot twice, the first time before it returns. DuckDB's `.df()` now rounds such a time once it is unnested, unless it is cast to `BIGINT`:
`test_an_unnested_decimal_time_stays_exact_from_duckdb_to_pandas` is expected to fail.

**Test.** `test_a_lone_column_and_a_file_keep_their_times_in_pandas`.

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
