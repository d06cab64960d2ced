"""SQL over one snapshot of a tree."""

import json
from typing import Any

import pyarrow as pa

from rootline.decoding import END_MARKER
from rootline.errors import IncompleteReply
from rootline.frames import kept_exact
from rootline.transport import ARROW, Reply, Request, Transport


def answer(transport: Transport, path: str, query: str) -> tuple[pa.Table, dict[str, Any]]:
    """The rows, and `thinned` and `unknown_kinds`."""
    if not isinstance(query, str):
        raise TypeError(f"a query must be text, not {query!r:.80}")
    headers = {"Accept": ARROW, "Content-Type": "application/sql"}
    return transport.call(Request("POST", f"{path}/sql", {}, headers, query.encode(), only_reads=True), _read)


def _read(reply: Reply) -> tuple[pa.Table, dict[str, Any]]:
    body = reply.body()
    # Arrow's reader takes a stream without it for whole.
    if not body.endswith(END_MARKER):
        raise IncompleteReply(f"the answer from {reply.url} lacks its end")
    try:
        table = pa.ipc.open_stream(body).read_all()
        return kept_exact(table), json.loads((table.schema.metadata or {})[b"rootline.sql"])
    except (KeyError, OSError, ValueError) as cause:
        raise IncompleteReply(f"the answer from {reply.url} is not whole") from cause
