import random
from collections.abc import Callable

import pyarrow as pa
import pyarrow.compute as pc
import pytest
from proxy import Answer, Call, Proxy

import rootline
from rootline import Client, Tree, compact
from rootline.transport import ARROW


def write_path(tree: Tree, rng: random.Random) -> int:
    """Three writers take turns, and leave gaps in their ids. Some nodes have keys, an empty one too."""
    leaf = None
    with tree.writer() as a, tree.writer() as b, tree.writer() as c:
        for w in (a, b, c, b, a):
            for step in range(1500):
                if rng.random() < 0.05:
                    w.append(None)
                kinds = rng.choice([[], [], ["log"], ["log"], ["log"], ["fault", "log", "fault"]])
                events = [rootline.Event(kind, f"step {step}", rng.choice([None, -step])) for kind in kinds]
                leaf = w.append(leaf, events, key=rng.choice([*[None] * 50, "", "größe"]))
            assert leaf is not None
            w.wait_durable(leaf)
    assert leaf is not None
    return leaf


def test_a_compact_reply_gives_the_table_that_arrow_does(tree: Tree, proxy: Proxy) -> None:
    leaf, types = write_path(tree, random.Random(1)), set()

    def note_type(call: Call) -> Answer:
        answer = call.forward()
        types.add(answer.headers["content-type"])
        return answer

    everything, proxy.rule = tree.path(leaf), note_type
    watched = Client(proxy.url).tree(tree.name)
    for first, last in [(0, 7499), (700, 4000), (7499, 7499), (8000, 9000)]:
        path = watched.path(leaf, kinds=["log", "fault"], from_depth=first, to_depth=last)
        path.validate(full=True)
        assert path.equals(everything.slice(first, last + 1 - first))
    for kinds in (["fault"], []):
        expected = [
            {**node, "events": [event for event in node["events"] if event["kind"] in kinds]}
            for node in everything.to_pylist()
        ]
        assert watched.path(leaf, kinds=kinds).to_pylist() == expected
    assert compact.MEDIA_TYPE in types
    assert ARROW not in types


def runs(*rows: tuple[int, int, int]) -> pa.RecordBatch:
    columns = {"gap": pa.uint32(), "jump": pa.int64(), "nodes": pa.uint32()}
    schema = pa.schema([*pa.schema(columns), *list(rootline.NODE_SCHEMA)[2:]])
    return pa.RecordBatch.from_pylist(
        [dict(zip(columns, row, strict=True), events=[]) for row in rows], schema
    )


@pytest.mark.parametrize("joined_bytes", [0, 1 << 30])
def test_each_batch_counts_from_zero_and_ids_wrap(joined_bytes: int, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(compact, "JOINED_BYTES", joined_bytes)
    nodes = compact.expand(
        pa.Table.from_batches([runs((0, -2, 2), (0, 5, 1)), runs(), runs((3, 9, 1), (2, -4, 2))])
    )
    assert nodes["depth"].to_pylist() == [0, 1, 2, 3, 6, 7]
    assert nodes["id"].to_pylist() == [2**64 - 2, 2**64 - 1, 5, 9, 6, 7]


def adding(name: str, more: int) -> Callable[[pa.Table], pa.Table]:
    def damage(table: pa.Table) -> pa.Table:
        changed = pc.add(table[name], more).cast(table[name].type)
        return table.set_column(table.schema.get_field_index(name), table.field(name), changed)

    return damage


DAMAGES: dict[str, Callable[[pa.Table], pa.Table]] = {
    "missing run": lambda table: table.slice(1),
    "longer runs": adding("nodes", 1_000_000_000),
    "gaps": adding("gap", 1),
    "other ids": adding("jump", 1),
}


@pytest.mark.parametrize("damage", DAMAGES)
def test_a_damaged_compact_path_is_never_returned(tree: Tree, proxy: Proxy, damage: str) -> None:
    with tree.writer() as w:
        leaf = w.append(w.append(w.append(None, key="root")))

    def rule(call: Call) -> Answer:
        answer = call.forward()
        table, sink = DAMAGES[damage](pa.ipc.open_stream(answer.body).read_all()), pa.BufferOutputStream()
        with pa.ipc.new_stream(sink, table.schema) as stream:
            stream.write_table(table)
        answer.body = sink.getvalue().to_pybytes()
        return answer

    proxy.rule = rule
    with pytest.raises(rootline.IncompleteReply):
        Client(proxy.url, retry_for=0).tree(tree.name).path(leaf, kinds=[])
