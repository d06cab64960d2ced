"""Keeps 64-bit numbers exact on their way into pandas, which makes floats of integers with a null among them.

A schema's metadata can name dtypes for each column, and pyarrow takes the first that converts. Ours comes
first: it reaches the times inside `events`, and also takes a column whose type the caller has changed. Where
the client is not imported, pandas's own nullable ones serve for `parent` and a flat `time`.
"""

import json
import threading
from contextlib import suppress
from importlib import import_module
from typing import Any

import pyarrow as pa

#: A dtype of NumPy's that nobody uses. pyarrow passes over those, and fails on an unknown name, so a file
#: with this metadata also opens where the client is not imported.
_EXACT = "V7400"

_DTYPES = {
    "parent": ("uint64", [_EXACT, "UInt64"]),
    "time": ("int64", [_EXACT, "Int64"]),
    "events": ("object", [_EXACT]),
}


def for_pandas(*names: str) -> dict[bytes, bytes]:
    """Names only these columns, since a caller may add any other, of any type."""
    return _metadata({name: column for name, column in _DTYPES.items() if name in names})


def kept_exact(table: pa.Table) -> pa.Table:
    """For a table with any columns. Those that pandas could round are named."""
    like = {pa.uint64(): _DTYPES["parent"], pa.int64(): _DTYPES["time"]}
    named = {
        name: like.get(column.type, _DTYPES["events"])
        for name, column in zip(table.column_names, table.columns, strict=True)
        if pa.types.is_nested(column.type) or (column.type in like and column.null_count)
    }
    return table.replace_schema_metadata({**(table.schema.metadata or {}), **_metadata(named)})


def _metadata(named: dict[str, tuple[str, list[str]]]) -> dict[bytes, bytes]:
    columns = [
        {"name": name, "field_name": name, "pandas_type": kind, "numpy_type": dtype, "metadata": None}
        for name, (kind, dtypes) in named.items()
        for dtype in dtypes
    ]
    return {b"pandas": json.dumps({"index_columns": [], "columns": columns}).encode()}


if vars(threading).get("_SHUTTING_DOWN"):  # pandas needs this module, whose import raises in an exit hook.
    vars(threading)["_SHUTTING_DOWN"] = False
    try:
        import_module("concurrent.futures.thread")
    finally:
        vars(threading)["_SHUTTING_DOWN"] = True

with suppress(ImportError):
    import pandas
    from pandas.api.extensions import ExtensionDtype, register_extension_dtype

    _NULLABLE: dict[pa.DataType, Any] = {pa.uint64(): pandas.UInt64Dtype(), pa.int64(): pandas.Int64Dtype()}

    @register_extension_dtype
    class _Exact(ExtensionDtype):
        """No frame has this dtype: a column comes as it would without it, but for its integers."""

        name, type = _EXACT, object

        def __from_arrow__(self, column: "pa.Array[Any] | pa.ChunkedArray[Any]") -> Any:
            if column.type in _NULLABLE:
                return _NULLABLE[column.type].__from_arrow__(column)
            values = pa.table([column], ["values"]).to_pandas(integer_object_nulls=True)["values"]
            if isinstance(values.dtype, ExtensionDtype):
                return values.array
            return values.to_numpy(copy=True).reshape(1, -1)
