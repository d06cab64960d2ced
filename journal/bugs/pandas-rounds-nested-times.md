# pandas rounds the nested times of the client's tables

**Found by:** the project's own journal, and the tester of the clients, a model.

**How it showed.** Beside an event without a time, 100 of 100 times in nanoseconds were wrong after `to_pandas()`.

**Cause.** pyarrow converts the struct's integers through floats if one is null.

**Fix.** The schema's metadata names a dtype for `events`, and the client registers a conversion under that name which gives plain objects with exact integers.
No Arrow type changes, and an export's batches are covered, whose schema is fixed before any time is seen.

**Cost.** `import rootline` imports pandas. Still rounded: a lone column, `table["events"].to_pandas()`, and a table's file where the client is not imported,
since neither reaches the conversion.

**Test.** `test_pandas_keeps_every_digit_of_a_nested_time`; the `path()` part of the script `pandas_rounds_times`.

**On the way.** [The earlier trial](../exact-numbers-in-pandas.md) of a registered dtype left frames that could not be written; returning plain objects avoids
that. The first name, `=O`, made pandas refuse such a file without the client, so the name is now one that NumPy knows. `decimal(19, 0)` only moves the fault:
DuckDB's `.df()` of the unnested column rounds it, and is exact for `int64`.
