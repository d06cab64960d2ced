"""Nodes on their way out, as Arrow tables."""

import base64
import json
from collections.abc import Iterable, Mapping
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from rootline.errors import BadRequest
from rootline.frames import for_pandas
from rootline.reports import PathSummary

EVENTS = pa.list_(pa.struct({"kind": pa.string(), "time": pa.int64(), "body": pa.binary()}))
#: One row for each node, in paths and diffs.
NODE_SCHEMA = pa.schema({"depth": pa.uint32(), "id": pa.uint64(), "key": pa.string(), "events": EVENTS})

_FOR_PATHS, _FOR_FORESTS = for_pandas("events"), for_pandas("parent", "events")
#: The same for nodes that are not one path. A root's parent is null.
FOREST_SCHEMA = NODE_SCHEMA.insert(2, pa.field("parent", pa.uint64())).with_metadata(_FOR_FORESTS)

_SUMMARY = b"rootline.summary"
_SINCE = b"rootline.since"


def events(nodes: pa.Table, *, text: bool = False) -> pa.Table:
    """One row for each event, in order: the node's columns, then `kind`, `time` and `body`.

    With `text`, bodies are strings, in which bytes that are not UTF-8 appear as `\\xNN`.
    """
    owners = nodes.drop_columns("events").take(pc.list_parent_indices(nodes["events"]))
    flat = pc.list_flatten(nodes["events"])
    kind, time, body = (pc.struct_field(flat, name) for name in ("kind", "time", "body"))
    table = owners.append_column("kind", kind).append_column("time", time.cast(pa.int64()))
    table = table.append_column("body", _as_text(body) if text else body)
    return table.replace_schema_metadata({**(nodes.schema.metadata or {}), **for_pandas(*table.column_names)})


def summary(path: pa.Table) -> PathSummary:
    """The whole path's length and the query's cost, for a table that `Tree.path` returned."""
    stored = (path.schema.metadata or {}).get(_SUMMARY)
    if stored is None:
        raise BadRequest("only a table from Tree.path or Tree.diff has a summary")
    return PathSummary(**json.loads(stored))


def since(nodes: pa.Table | pa.RecordBatchReader) -> str:
    """The token that asks for what was committed after this search or export."""
    stored = (nodes.schema.metadata or {}).get(_SINCE)
    if stored is None:
        raise BadRequest("only an export, or a search that its limit did not cut short, has a since")
    return stored.decode()


def schema_with_since(token: str) -> pa.Schema:
    return FOREST_SCHEMA.with_metadata({**_FOR_FORESTS, _SINCE: token.encode()})


def with_since(nodes: pa.Table, token: str | None) -> pa.Table:
    return nodes if token is None else nodes.replace_schema_metadata(schema_with_since(token).metadata)


def with_summary(path: pa.Table, summary: PathSummary) -> pa.Table:
    return path.replace_schema_metadata({**_FOR_PATHS, _SUMMARY: json.dumps(vars(summary)).encode()})


def kinds_not_in(nodes: pa.Table, kinds: Iterable[str]) -> set[str]:
    absent = set(kinds)
    for events in nodes["events"].chunks:
        if not absent:
            break
        absent -= set(pc.unique(pc.struct_field(pc.list_flatten(events), "kind")).to_pylist())
    return absent


def json_body(event: Mapping[str, str]) -> bytes:
    return base64.b64decode(event["body_base64"]) if "body_base64" in event else event["body"].encode()


def _as_text(bodies: Any) -> Any:
    try:
        return bodies.cast(pa.string())
    except pa.ArrowInvalid:
        return pa.array([body.decode(errors="backslashreplace") for body in bodies.to_pylist()], pa.string())
