"""Nodes on their way out, as Arrow tables."""

import base64
import dataclasses
import json
from collections.abc import Iterable, Mapping
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from rootline.errors import BadRequest
from rootline.reports import PathSummary

EVENTS = pa.list_(pa.struct({"kind": pa.string(), "time": pa.int64(), "body": pa.binary()}))
#: One row for each node, in paths, diffs and search results.
NODE_SCHEMA = pa.schema({"depth": pa.uint32(), "id": pa.uint64(), "key": pa.string(), "events": EVENTS})

_SUMMARY = b"rootline.summary"


def events(nodes: pa.Table, *, text: bool = False) -> pa.Table:
    """One row for each event, in order: `depth`, `id`, `key`, `kind`, `time` and `body`.

    With `text`, bodies are strings, in which bytes that are not UTF-8 appear as `\\xNN`.
    """
    owners = nodes.drop_columns("events").take(pc.list_parent_indices(nodes["events"]))
    flat = pc.list_flatten(nodes["events"])
    kind, time, body = (pc.struct_field(flat, name) for name in ("kind", "time", "body"))
    table = owners.append_column("kind", kind).append_column("time", time)
    return table.append_column("body", _as_text(body) if text else body)


def summary(path: pa.Table) -> PathSummary:
    """The whole path's length and the query's cost, for a table that `Tree.path` returned."""
    stored = (path.schema.metadata or {}).get(_SUMMARY)
    if stored is None:
        raise BadRequest("only a table from Tree.path or Tree.diff has a summary")
    return PathSummary(**json.loads(stored))


def with_summary(path: pa.Table, summary: PathSummary) -> pa.Table:
    return path.replace_schema_metadata({_SUMMARY: json.dumps(dataclasses.asdict(summary)).encode()})


def kinds_not_in(nodes: pa.Table, kinds: Iterable[str]) -> set[str]:
    absent = set(kinds)
    for events in nodes["events"].chunks:
        if not absent:
            break
        absent -= set(pc.unique(pc.struct_field(pc.list_flatten(events), "kind")).to_pylist())
    return absent


def from_json(nodes: Iterable[Mapping[str, Any]]) -> pa.Table:
    rows = [
        {**node, "id": int(node["id"]), "events": [{**e, "body": _json_body(e)} for e in node["events"]]}
        for node in nodes
    ]
    return pa.Table.from_pylist(rows, NODE_SCHEMA)


def _json_body(event: Mapping[str, str]) -> bytes:
    return base64.b64decode(event["body_base64"]) if "body_base64" in event else event["body"].encode()


def _as_text(bodies: Any) -> Any:
    try:
        return bodies.cast(pa.string())
    except pa.ArrowInvalid:
        return pa.array([body.decode(errors="backslashreplace") for body in bodies.to_pylist()], pa.string())
