"""Uses at import each part of Arrow that the client needs.

Arrow sets a part up at its first use, under locks that a forked child could inherit from another thread. It
also imports pandas then, and makes objects that C's `exit` destroys in the reverse order.
"""

import io

import pyarrow as pa

from rootline import forest, tables
from rootline.batch import Batch
from rootline.decoding import SENT_FOREST_SCHEMA, decode, decode_in_place
from rootline.disk import Sort, encode
from rootline.held import HeldPaths, Offer
from rootline.path import PathQuery, narrowing


def _write() -> pa.Table:
    batch = Batch(0)
    batch.put(0, (0, None, "key", "kind", None, b""))
    batch.put(1, (0, 0, None, "kind", 0, b""))
    batch.cut()
    (encoded := batch.encode()).halves()
    nodes = pa.ipc.open_stream(encoded.body).read_all()
    return nodes.add_column(0, "depth", pa.array([0, 1], pa.uint32())).cast(SENT_FOREST_SCHEMA)


def _read(sent: pa.Table) -> None:
    reply, options = io.BytesIO(), pa.ipc.IpcWriteOptions(compression="zstd", use_threads=False)
    with pa.ipc.new_stream(reply, sent.schema, options=options) as stream:
        stream.write_table(sent)
    path = decode(io.BytesIO(reply.getvalue()).readinto)
    for matching_only in (False, True):
        PathQuery(1, {}, matching_only, None, None, None).flaw(path, 2, 2)
    forest.warm_up(sent, narrowing(False, None, None, None, "all"))
    decode_in_place(bytes(encode(path)))
    offer = Offer(Sort.of([], "", "", True), [], None)
    tables.events(HeldPaths(1).join(offer, None, None, None, path), text=True)
    tables.kinds_not_in(path, ["kind"])


_read(_write())
