# 64-bit numbers in pandas

pandas turns an integer column with a null into floats. Ids are near 2^60 and consecutive, so a rounded `parent` is most often another real node, and
nothing fails. The root's null is in every export.

| option | result |
|---|---|
| no nulls: a root is its own parent | changes the schema's meaning for every other reader |
| ids as text | the same, and larger |
| **the schema's `pandas` metadata, naming `UInt64` and `Int64`** | chosen. Other readers ignore it, and it survives Parquet, `select` and `read_pandas` |

It does not reach `time` inside the nested `events` column. pyarrow makes dicts of those structs, by way of floats if the times have a null among them.
Naming the column's Arrow type in the metadata was tried, and pandas cannot parse a nested type: `TypeError`. An extension type, a duration or a
decimal would change what Polars, DuckDB or `pyarrow.compute` see. So that case is left, and the manual gives its cure. `rootline.events` is exact.
