# Decimal times break ordinary Python programs

**Found by:** the tester of the clients' fixes, a model.

**How it showed.** With `time.time_ns()` as times and one event without, one follower's tables had two schemas, so `concat_tables`, `polars.concat` and `ParquetWriter` raised. So did
`json.dumps`, `time / 1e9` and `pandas.Timestamp`. DuckDB silently rounded `time // 10`, and every export was read twice.

**Cause.** The fix for [a lone column](pandas-rounds-a-lone-column.md) chose the type of `time` from each table's values.

**Fix.** It is undone: `time` is always `int64`.

**Cost.** The old bug is open again. It needs a rarer route, and has a documented cure.

**Test.** The script `follower_changes_its_type_of_time`.
