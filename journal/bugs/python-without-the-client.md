# Three faults where none of the client's code runs

**Found by:** earlier testers of the clients, models. This is the first attempt. Later ones were made for [the worker's loss](pool-owner-without-the-client.md) and
[the times](pandas-rounds-a-lone-column.md). What stays open has tests that are expected to fail in `python/tests/test_known_issues.py`.

## A worker's loss, in a program that never imports the client

The worker prints its loss and ends with 1, but `Pool` ignores that. The loss is found after the last task's result has gone, so no result can carry it.
The first process runs no code of ours, so only a signal could change its status. That would also kill a program that checks its workers' statuses and
goes on, along with whatever it has not saved. There is no safe fix. The cure is `import rootline` in the first process, at any time.

## Nested times in a lone column, and in a file that is read without the client

pandas rounds times from 2^53 on if another is missing. A lone column has no metadata, and a reader without the client has only pandas's dtypes. So only the
column's type could help. Tried with pyarrow 27, pandas 3.1 and Polars 2.2, on 2^62 + 1 beside a null:

| change | result |
|---|---|
| `events` as an extension type | The lone column is exact. `list_flatten`, `list_value_length`, `concat_tables` with a plain table and Polars's `explode` all raise |
| `time` as `decimal(19, 0)` | Exact in pandas, but DuckDB's `.df()` then rounds it, and is exact today |
| metadata that names an Arrow, sparse or categorical dtype | The first raises, and the others round |

Each breaks programs that are right today, as do [the other types](../exact-numbers-in-pandas.md). `table.to_pandas()` and `rootline.events` are exact.

**Later.** What is open here is now listed in [the limits](../../docs/reference/limits.md), and its tests that were expected to fail are gone.
