"""Expands the compact form of a path, which has one row for each run of consecutive ids and depths.

A run starts `gap` depths and `jump` ids after the end of the row before, or after 0 at the start of a record
batch. Only its last node has the row's key and events. Every step here is one call over many batches.
"""

from itertools import accumulate
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from rootline.tables import EVENTS, NODE_SCHEMA

MEDIA_TYPE = "application/vnd.rootline.compact-path"
#: Batches are joined only up to this size, well within what Arrow's 32-bit offsets reach.
JOINED_BYTES = 1 << 30
#: A few bytes could otherwise expand without bound.
PATH_NODES = 10_000_000


def expand(runs: pa.Table) -> pa.Table:
    """As `NODE_SCHEMA`. Each chunk of `runs` must be one record batch of the reply."""
    if (pc.sum(runs["nodes"]).as_py() or 0) > PATH_NODES:
        raise pa.ArrowInvalid("the runs pass the longest path")
    batches = [batch for batch in runs.to_batches() if batch.num_rows]
    is_small = runs.get_total_buffer_size() <= JOINED_BYTES
    groups = [batches] if is_small and batches else [[batch] for batch in batches]
    return pa.Table.from_batches(map(_expand, groups), NODE_SCHEMA)


def _expand(batches: list[pa.RecordBatch]) -> pa.RecordBatch:
    runs: Any = pa.concat_batches(batches)
    bounds = pa.array(accumulate((batch.num_rows for batch in batches), initial=0), pa.int32())
    lengths = runs["nodes"].cast(pa.int32())
    if pc.min(lengths).as_py() < 1:
        raise pa.ArrowInvalid("a run is empty")
    ends: Any = pc.cumulative_sum_checked(lengths)
    nodes, starts = ends[-1].as_py(), pc.subtract(ends, lengths)
    positions = pa.arange(0, nodes)

    def numbers(steps: Any) -> Any:
        # A node's number less its position is the same all through a run. Sums wrap around.
        sums = pc.cumulative_sum(steps)
        origins = pc.add(pc.subtract(sums, steps), starts).take(bounds[:-1])
        return pc.add(_repeat(pc.subtract(sums, _repeat(origins, bounds[1:])), ends), positions)

    # All of a run's nodes start where its last one does, and the last offset ends the last node.
    offset_ends = pa.concat_arrays([ends, pa.array([nodes + 1], pa.int32())])
    events, keys = runs["events"], runs["key"]
    items = pa.StructArray.from_arrays(events.values.flatten(), fields=list(EVENTS.value_type))
    events = pa.ListArray.from_arrays(_repeat(events.offsets, offset_ends), items)
    if keys.null_count == len(keys):
        keys = pa.nulls(nodes, pa.string())
    else:
        _, offsets, text = keys.buffers()
        offsets = pa.Array.from_buffers(pa.int32(), len(keys) + 1, [None, offsets], offset=keys.offset)
        keyed = pc.subtract(pc.if_else(keys.is_valid(), ends, 0), 1)
        has_key = pc.equal(_repeat(keyed, ends), positions)
        buffers = [has_key.buffers()[1], _repeat(offsets, offset_ends).buffers()[1], text]
        keys = pa.Array.from_buffers(pa.string(), nodes, buffers)
    depths, ids = numbers(runs["gap"].cast(pa.int64())).cast(pa.uint32()), numbers(runs["jump"])
    return pa.RecordBatch.from_arrays([depths, ids.view(pa.uint64()), keys, events], schema=NODE_SCHEMA)


def _repeat(values: Any, ends: Any) -> Any:
    """Each value, up to the position that `ends` has for it."""
    return pc.run_end_decode(pa.RunEndEncodedArray.from_arrays(ends, values))
