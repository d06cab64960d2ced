"""The type of the times inside `events`.

pandas makes floats of nested integers if one is missing, and a lone column or a file cannot tell it not to.
So nodes that have both a missing time and one that a float would round get decimals, as in the command line.
"""

import enum
import operator
from decimal import Decimal
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

_EXACT_FLOATS = 1 << 53

EVENTS, DECIMAL_EVENTS = (
    pa.list_(pa.struct({"kind": pa.string(), "time": time, "body": pa.binary()}))
    for time in (pa.int64(), pa.decimal128(19, 0))
)


class Times(enum.Flag):
    PLAIN = 0
    MISSING = enum.auto()
    LARGE = enum.auto()

    @classmethod
    def of(cls, nodes: pa.Table | pa.RecordBatch) -> "Times":
        times = pc.struct_field(pc.list_flatten(nodes["events"]), "time")
        is_large = any(abs(end or 0) > _EXACT_FLOATS for end in pc.min_max(times).as_py().values())
        return (cls.MISSING if times.null_count else cls.PLAIN) | (cls.LARGE if is_large else cls.PLAIN)

    def fit(self, schema: pa.Schema) -> pa.Schema:
        if self != Times.MISSING | Times.LARGE:
            return schema
        return schema.set(schema.get_field_index("events"), pa.field("events", DECIMAL_EVENTS))


def exact(nodes: pa.Table, times: Times | None = None) -> pa.Table:
    """`times` are those of all tables that are to have one type."""
    schema = (Times.of(nodes) if times is None else times).fit(nodes.schema)
    return nodes if schema == nodes.schema else nodes.cast(schema)


def as_integer(time: Any) -> int:
    """Takes back what a table has given."""
    if isinstance(time, pa.Decimal128Scalar):
        time = time.as_py()
    if isinstance(time, Decimal) and time.as_tuple().exponent == 0:
        return int(time)
    return operator.index(time)
