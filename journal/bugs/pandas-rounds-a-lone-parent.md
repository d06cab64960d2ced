# pandas rounds a lone `parent` column

**Found by:** the tester of the clients, a model. **Still open.**

**How it showed.** `table["parent"].to_pandas()` gives floats if a root is among the rows. So does a renamed column, and the flat `time` of `rootline.events` if one is missing.

**Cause.** A column has no schema, so nothing tells pyarrow not to make floats of integers with a null among them. Only its type could.

**What was tried,** with pyarrow 27, pandas 3.1, Polars 2.2 and DuckDB 2.0. Nearly every table with parents has a root, so any change would reach nearly every program:

| `parent` is | the lone column | the price |
|---|---|---|
| an extension type | exact | pyarrow's `equal`, `index_in` and `join` raise, and so does a comparison in Polars |
| a decimal | exact | `join` with `id` raises, and DuckDB's `.df()` rounds it |
| a dictionary | exact, until `to_numpy` rounds it | `sort_by`, `max`, and `group_by` and `join` of several batches raise |

**What is exact.** `table.to_pandas()["parent"]`, and `to_pandas(integer_object_nulls=True)`.

**Test.** `test_a_lone_parent_column_keeps_its_ids_in_pandas`, which is expected to fail.

**Later.** What is open here is now listed in [the limits](../../docs/reference/limits.md), and its tests that were expected to fail are gone.

**No fix is left.** `ChunkedArray.to_pandas` sees only the column's type and values, and is a method of an extension type, which cannot be replaced. A null is needed for a root, and the table above has each other type.
The client's table is exact, and the rounding is pyarrow's for any integers with a null. The three tests are in `test_limits.py`, where they will show if pyarrow changes.
