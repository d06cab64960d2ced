"""The streamed replies whose rows have parents: a union of paths, and an export."""

import json
from collections.abc import Iterator
from dataclasses import replace
from itertools import chain
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from rootline.decoding import END_MARKER, ReadInto, decode
from rootline.errors import BadRequest, IncompleteReply, RetryableError
from rootline.filters import Parameters
from rootline.parallel import as_finished
from rootline.standstill import feed_arrow
from rootline.tables import FOREST_SCHEMA, schema_with_since
from rootline.transport import ARROW, Reply, Request, Transport

#: A node streams at most 16 replies of this sort, and others may want some.
PARTS_IN_FLIGHT = 8


def read(read_into: ReadInto, url: str) -> pa.Table:
    try:
        return decode(read_into, FOREST_SCHEMA)
    except IncompleteReply as error:
        raise IncompleteReply(f"the reply from {url} {error}") from error.__cause__


def union(
    transport: Transport, path: str, leaves: list[int] | list[str], query: Parameters
) -> tuple[pa.Table, bool]:
    """`leaves` are all ids or all keys. Also says whether a pruning may have removed nodes of those keys."""
    ids = [leaf for leaf in leaves if not isinstance(leaf, str)]
    body = json.dumps({"ids" if len(ids) == len(leaves) else "keys": list(map(str, leaves))}).encode()
    headers = {"Accept": ARROW, "Content-Type": "application/json"}

    def read_and_check(reply: Reply) -> tuple[pa.Table, bool]:
        nodes = read(reply.read_into, reply.url)
        if flaw := _flaw(nodes, ids, query):
            raise IncompleteReply(f"the paths from {reply.url} {flaw}")
        return nodes, "Rootline-Thinned" in reply.headers

    return transport.call(
        Request("POST", f"{path}/paths", query, headers, body, only_reads=True), read_and_check
    )


def _flaw(nodes: pa.Table, leaves: list[int], query: Parameters) -> str | None:
    """Most nodes follow their parent and have the next id, so only the others are sorted or looked up."""
    ids, parents = nodes["id"].combine_chunks(), nodes["parent"].combine_chunks()
    if _has_repeats(ids):
        return "repeat a node"
    if query["nodes"] == "matching" or query["last"] is not None:
        return None
    below_top = pc.greater(nodes["depth"].combine_chunks(), pa.scalar(int(query["from_depth"] or 0)))
    is_elsewhere: Any = pc.fill_null(pc.not_equal(parents[1:], ids[:-1]), pa.scalar(True))
    wanted = [parents[:1].filter(below_top[:1]), parents[1:].filter(pc.and_(below_top[1:], is_elsewhere))]
    if _lacks_any(ids, pa.concat_arrays(wanted)):
        return "lack a node's parent"
    keeps_leaves = query["from_depth"] is None and query["to_depth"] is None
    if keeps_leaves and _lacks_any(ids, pa.array(leaves, pa.uint64())):
        return "lack a leaf"
    return None


def _has_repeats(ids: Any) -> bool:
    """Whether any two runs of consecutive ids overlap."""
    is_jump = pc.not_equal(pc.subtract(ids[1:], ids[:-1]), pa.scalar(1, pa.uint64()))
    firsts = pa.concat_arrays([ids[:1], ids[1:].filter(is_jump)]).sort()
    lasts = pa.concat_arrays([ids[:-1].filter(is_jump), ids[-1:]]).sort()
    return bool(pc.any(pc.less_equal(firsts[1:], lasts[:-1])).as_py())


def _lacks_any(ids: Any, wanted: Any) -> bool:
    """`ids` has no repeats."""
    return (pc.sum(pc.is_in(ids, wanted)).as_py() or 0) < len(wanted.unique())


def export(
    transport: Transport,
    path: str,
    plan: dict[str, Any],
    top: int | None,
    query: Parameters,
    *,
    may_lack_top: bool,
) -> pa.RecordBatchReader:
    """The plan's parts are read as the reader is."""
    request = Request("GET", f"{path}/export", headers={"Accept": ARROW})
    parts_read = [0]

    def read_part(part: str) -> Iterator[pa.RecordBatch]:
        while True:
            read_before = parts_read[0]
            try:
                nodes = transport.call(replace(request, query={**query, "part": part}), _read_part)
            except RetryableError:
                # It may have been refused only because the export's other parts had the node's places.
                if parts_read[0] == read_before or not transport.retry_for:
                    raise
            else:
                parts_read[0] += 1
                return nodes

    is_whole = False

    def batches() -> Iterator[pa.RecordBatch]:
        nonlocal is_whole
        count, tops = 0, 0
        for nodes in chain.from_iterable(as_finished(read_part, plan["parts"], PARTS_IN_FLIGHT)):
            if top is not None:
                nodes = _as_root(nodes, top)
                tops += nodes["parent"].null_count
            count += nodes.num_rows
            yield nodes
        if (plan["nodes"] not in (count, None)) if top is None else (tops > 1 or not (tops or may_lack_top)):
            raise IncompleteReply(f"the export's {count:,} nodes do not fit its plan")
        is_whole = True

    def end() -> None:
        # A generator that has raised reads as ended. Going on is no cure: `read_all` has dropped what it had.
        if not is_whole:
            raise BadRequest("this export has failed or was interrupted; call Tree.export again")

    nodes: Iterator[Any] = chain(feed_arrow(batches()), iter(end, None))
    return pa.RecordBatchReader.from_batches(schema_with_since(plan["since"]), nodes)


def _as_root(nodes: pa.RecordBatch, top: int) -> pa.RecordBatch:
    is_top = pc.equal(nodes["id"], pa.scalar(top, pa.uint64()))
    parents: Any = pc.if_else(is_top, pa.scalar(None, pa.uint64()), nodes["parent"])
    return nodes.set_column(FOREST_SCHEMA.get_field_index("parent"), "parent", parents)


def _read_part(reply: Reply) -> Iterator[pa.RecordBatch]:
    """A part is checked whole but kept compressed, since decoded it can be thousands of times as large."""
    body = reply.body()
    for _ in _decode(body, reply.url):
        pass
    return _decode(body, reply.url)


def _decode(body: bytes, url: str) -> Iterator[pa.RecordBatch]:
    try:
        source = pa.BufferReader(body)
        for nodes in pa.ipc.open_stream(source):
            yield nodes.select(FOREST_SCHEMA.names).cast(FOREST_SCHEMA)
    except (pa.ArrowException, OSError, KeyError) as cause:
        raise IncompleteReply(f"the reply from {url} cannot be decoded: {cause}") from cause
    # pyarrow accepts a stream that is cut between its batches.
    if not body.endswith(END_MARKER) or source.tell() != len(body):
        raise IncompleteReply(f"the reply from {url} is cut short")


def warm_up(nodes: pa.Table, query: Parameters) -> None:
    _flaw(pa.concat_tables([nodes[:1], nodes[1:]]), [], query)
    _as_root(nodes.to_batches()[0], 0)
