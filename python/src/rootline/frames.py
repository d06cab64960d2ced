"""Keeps 64-bit numbers exact on their way into pandas, which makes floats of integers with a null among them.

A schema's metadata can name a dtype for each column. For `parent` and a flat `time` pandas has nullable ones.
For the times inside `events` it has none that metadata can name, so this module registers a conversion.
"""

import json
from contextlib import suppress
from typing import Any

import pyarrow as pa

#: A dtype of NumPy's that nobody uses. pyarrow passes over those, and fails on an unknown name, so a file
#: with this metadata also opens where the client is not imported.
_EVENTS_DTYPE = "V7400"

_DTYPES = {"parent": ("uint64", "UInt64"), "time": ("int64", "Int64"), "events": ("object", _EVENTS_DTYPE)}


def for_pandas(*names: str) -> dict[bytes, bytes]:
    """Names only these columns, since a caller may add any other, of any type."""
    columns = [
        {"name": name, "field_name": name, "pandas_type": kind, "numpy_type": dtype, "metadata": None}
        for name, (kind, dtype) in _DTYPES.items()
        if name in names
    ]
    return {b"pandas": json.dumps({"index_columns": [], "columns": columns}).encode()}


with suppress(ImportError):
    from pandas.api.extensions import ExtensionDtype, register_extension_dtype

    @register_extension_dtype
    class _ExactEvents(ExtensionDtype):
        """No frame has this dtype: the column comes as plain objects, as it would without it."""

        name, type = _EVENTS_DTYPE, object

        def __from_arrow__(self, events: "pa.Array[Any] | pa.ChunkedArray[Any]") -> Any:
            return events.to_pandas(integer_object_nulls=True).to_numpy(copy=True).reshape(1, -1)
