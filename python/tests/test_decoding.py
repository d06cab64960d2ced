import io
import random

import pyarrow as pa
import pytest
from proxy import Proxy

import rootline
from rootline import decoding

ROWS = 500


def part(number: int) -> pa.RecordBatch:
    rng = random.Random(number)
    rows = [
        {"depth": depth, "id": depth, "events": [{"kind": "log", "body": rng.randbytes(40)}]}
        for depth in range(number * ROWS, (number + 1) * ROWS)
    ]
    return pa.RecordBatch.from_pylist(rows, rootline.NODE_SCHEMA)


def encode(parts: list[pa.RecordBatch], schema: pa.Schema = rootline.NODE_SCHEMA) -> bytes:
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, schema, options=pa.ipc.IpcWriteOptions(compression="zstd")) as stream:
        for batch in parts:
            stream.write_batch(batch)
    return sink.getvalue().to_pybytes()


def decode(stream: bytes) -> pa.Table:
    return decoding.decode(io.BytesIO(stream).readinto)


@pytest.mark.parametrize("threads", [1, 5])
@pytest.mark.parametrize("part_bytes", [1, 30_000, 100_000, 1 << 24])
def test_the_table_is_the_same_however_the_stream_is_shared_out(
    part_bytes: int, threads: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(decoding, "PART_BYTES", part_bytes)
    monkeypatch.setattr(decoding, "MOST_THREADS", threads)
    for parts in ([], [part(0), part(1).slice(0, 2), *map(part, range(2, 50))]):
        assert decode(encode(parts)) == pa.Table.from_batches(parts, rootline.NODE_SCHEMA)


def test_a_stream_that_is_cut_inside_a_message_fails(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(decoding, "PART_BYTES", 1)
    stream = encode([part(0), part(1), part(2)])
    for length in (0, 3, 100, 5000, len(stream) // 2, len(stream) - 9):
        with pytest.raises(rootline.IncompleteReply):
            decode(stream[:length])


def test_what_is_no_stream_of_nodes_fails() -> None:
    renamed = part(0).rename_columns(["a", "b", "c", "d"])
    noise = [random.Random(seed).randbytes(3000) for seed in range(100)]
    for stream in (encode([renamed], renamed.schema), b"<html>Welcome</html>", *noise):
        with pytest.raises(rootline.IncompleteReply):
            decode(stream)


def test_a_small_table_keeps_no_large_buffer() -> None:
    nodes = part(0).slice(0, 1)
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, nodes.schema) as stream:
        stream.write_batch(nodes)
    before, body = pa.total_allocated_bytes(), sink.getvalue().to_pybytes()
    tables = [decode(body) for _ in range(100)]
    assert pa.total_allocated_bytes() - before < 5000 * len(tables)


def test_a_node_sends_the_schema_that_needs_no_cast(tree: rootline.Tree, proxy: Proxy) -> None:
    with tree.writer() as w:
        leaf = w.append(None, [("log", "boot")])
    assert rootline.Client(proxy.url).tree(tree.name).path(leaf).schema == rootline.NODE_SCHEMA
    assert pa.ipc.open_stream(proxy.calls[0].forward().body).schema == decoding.SENT_SCHEMA
