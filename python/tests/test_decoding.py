import pickle
import random
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest

import rootline
from rootline.decoding import Decoder

ROWS = 500


def part(number: int, last_body: bytes = b"same") -> pa.RecordBatch:
    rng = random.Random(number)
    bodies = [rng.randbytes(40) for _ in range(ROWS - 1)] + [last_body]
    rows = [
        {"depth": depth, "id": depth, "events": [{"kind": "log", "body": body}]}
        for depth, body in enumerate(bodies, number * ROWS)
    ]
    return pa.RecordBatch.from_pylist(rows, rootline.NODE_SCHEMA)


def encode(parts: list[pa.RecordBatch], *, compressed: bool = True) -> bytes:
    sink, options = (
        pa.BufferOutputStream(),
        pa.ipc.IpcWriteOptions(compression="zstd" if compressed else None),
    )
    with pa.ipc.new_stream(sink, parts[0].schema, options=options) as stream:
        for batch in parts:
            stream.write_batch(batch)
    return sink.getvalue().to_pybytes()


def chunks(stream: bytes, size: int = 7001) -> Iterator[bytes]:
    return (stream[start : start + size] for start in range(0, len(stream), size))


def ids(table: pa.Table) -> list[pa.Buffer]:
    return [buffer for chunk in table["id"].chunks if (buffer := chunk.buffers()[1])]


@pytest.mark.parametrize("cache_bytes", [0, 100_000, 1 << 30])
def test_the_table_is_the_same_wherever_chunks_end_and_whatever_is_kept(cache_bytes: int) -> None:
    decoder, parts = Decoder(cache_bytes), [part(0), part(1).slice(0, 2), *map(part, range(2, 50))]
    for size in (5, 100, 4095, 4096, 100_000, 1 << 30):
        assert decoder.decode(chunks(encode(parts), size)) == pa.Table.from_batches(parts)


def test_paths_share_the_read_only_memory_of_their_trunk() -> None:
    decoder, trunk = Decoder(1 << 30), [part(0), part(1)]
    first, second, third = (ids(decoder.decode(chunks(encode([*trunk, part(n)])))) for n in (2, 3, 4))
    assert [a.address == b.address for a, b in zip(second, third, strict=True)] == [True, True, False]
    assert not any(buffer.is_mutable for buffer in third[:2])
    assert first[0].address != second[0].address, "what came only once is not kept"


def test_a_batch_that_only_begins_like_a_kept_one_is_decoded() -> None:
    decoder = Decoder(1 << 30)
    for body in (b"same", b"same", b"same", b"SAME", b"SAME", b"SAME", b"same"):
        table = decoder.decode(chunks(encode([part(0, body)], compressed=False)))
        assert table == pa.Table.from_batches([part(0, body)])


def test_a_kept_batch_does_not_stand_in_under_another_schema() -> None:
    decoder = Decoder(1 << 30)
    for _ in range(3):
        decoder.decode(chunks(encode([part(1)])))
    with pytest.raises(KeyError):
        decoder.decode(chunks(encode([part(1).rename_columns(["a", "b", "c", "d"])])))


def test_threads_get_their_own_answers_while_the_cache_stays_within_its_size() -> None:
    parts, before = [part(number) for number in range(60)], pa.total_allocated_bytes()
    decoder = Decoder(500_000)

    def read(seed: int) -> None:
        path = random.Random(seed).sample(parts, 8)
        assert decoder.decode(chunks(encode(path))) == pa.Table.from_batches(path)

    with ThreadPoolExecutor(8) as threads:
        list(threads.map(read, range(200)))
    assert 100_000 < pa.total_allocated_bytes() - before <= 500_000


def test_a_stream_cut_inside_a_kept_batch_fails() -> None:
    decoder, stream = Decoder(1 << 30), encode([part(0)])
    for _ in range(3):
        decoder.decode(chunks(stream))
    for length in (0, 3, 100, 5000, len(stream) - 9):
        with pytest.raises((pa.ArrowException, OSError)):
            decoder.decode(chunks(stream[:length]))


def test_an_unused_client_can_be_sent_to_another_process() -> None:
    assert pickle.loads(pickle.dumps(rootline.Client().tree("t"))).name == "t"
