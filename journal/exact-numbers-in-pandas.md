# 64-bit numbers in pandas

pandas turns an integer column with a null into floats. Ids are near 2^60 and consecutive, so a rounded `parent` is most often another real node, and
nothing fails. The root's null is in every export.

| option | result |
|---|---|
| no nulls: a root is its own parent | changes the schema's meaning for every other reader |
| ids as text | the same, and larger |
| **the schema's `pandas` metadata, naming `UInt64` and `Int64`** | chosen. Other readers ignore it, and it survives Parquet, `select` and `read_pandas` |

It does not reach `time` inside the nested `events` column. pyarrow makes dicts of those structs, by way of floats if the times have a null among them.
These were tried with pyarrow 27, pandas 3.1, Polars 2.2 and DuckDB 2.0, on a list that holds 2^62 + 1 and a null:

| the nested `time` is | pandas | the others |
|---|---|---|
| a dictionary, run-end encoded, or an opaque extension | rounds all the same | Polars and Parquet refuse run ends |
| `duration[ns]` | exact | Polars sees a duration. DuckDB sees an interval in a table, which has only microseconds, but an integer in a file |
| `decimal(19, 0)` | exact, as `Decimal` | both see a decimal, and it takes twice the memory |
| unchanged, and the metadata names the column's Arrow type | `TypeError`: it cannot parse a nested type | |
| unchanged, and the metadata names a dtype that our client registers | exact, but the frame can no longer be written to Parquet | files gain nothing, since their readers have not imported the client |

The type could change only in the files that need it, since it stands in the footer. Then a Polars program would work on one export and fail on the next.
So every cure breaks more programs than it mends. That case was left at first. Files now [change the type](bugs/pandas-rounds-times-in-parquet.md), since an error is better than a wrong time. `rootline.events` is exact.

The client's own tables [were cured later](bugs/pandas-rounds-nested-times.md), by a registered conversion that gives plain objects.
