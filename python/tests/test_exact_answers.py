"""A value means the same going in and coming out, and an answer is whole or an error."""

import enum
import subprocess
import sys
from pathlib import Path
from typing import Any

import pandas
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from cluster import append_chain
from proxy import Proxy, refusal

import rootline
from rootline import Client, Tree


class Bug(str, enum.Enum):  # noqa: UP042
    DISK_FULL = "disk full"


def test_a_member_of_an_enum_is_its_text(tree: Tree) -> None:
    bug = Bug.DISK_FULL
    with tree.writer() as w:
        root = w.append(None, [(bug, bug)], key=bug)
        leaf = w.append(bug, [("crash", "")])
    assert tree.find_key(bug) == tree.paths([bug])["id"].to_pylist() == [root]
    assert tree.search(bug, contains=bug)["id"].to_pylist() == [root]
    assert tree.path(leaf, regex=bug, matching_only=True)["id"].to_pylist() == [root]
    assert tree.counts("crash", preceded_by=bug, preceded_by_contains=bug).total == 1


def test_depths_and_limits_may_come_from_numpy_and_arrow(tree: Tree, proxy: Proxy) -> None:
    with tree.writer() as w:
        ids = append_chain(w, None, 50)
    path, tree = tree.path(ids[-1]), Client(proxy.url, retry_for=0).tree(tree.name)
    tens: list[Any] = [path.to_pandas()["depth"][10], path["depth"][10]]
    for ten in tens:
        assert tree.path(ids[-1], to_depth=ten, last=200)["id"].to_pylist() == ids[:11]
        assert tree.path(ids[5], from_depth=ten).num_rows == 0
        assert tree.path(ids[5], last=ten)["id"].to_pylist() == ids[:6]
        assert tree.paths(ids[-1:], from_depth=ten)["id"].to_pylist() == ids[10:]
        assert tree.search(limit=ten)["id"].to_pylist() == ids[:10]


def test_an_export_that_has_failed_never_ends_cleanly(tree: Tree, proxy: Proxy) -> None:
    with tree.writer() as w:
        w.append(None)
    reader = Client(proxy.url, retry_for=0).tree(tree.name).export()
    proxy.rule = lambda call: refusal(503, "unavailable")
    with pytest.raises(rootline.Unavailable):
        reader.read_all()
    proxy.rule = lambda call: call.forward()
    for read in (reader.read_all, reader.read_next_batch, lambda: list(reader)):
        with pytest.raises(rootline.BadRequest, match="export again"):
            read()


def test_an_export_decodes_only_what_is_being_read(tree: Tree) -> None:
    with tree.writer() as w:
        for _ in range(300):
            w.append(None, [("snapshot", bytes(1 << 20))])
    before = pa.total_allocated_bytes()
    held = [(nodes.num_rows, pa.total_allocated_bytes() - before) for nodes in tree.export()]
    assert sum(rows for rows, _ in held) == 300
    assert max(size for _, size in held) < 150 << 20


def test_pandas_keeps_every_digit_of_a_nested_time(tree: Tree, tmp_path: Path) -> None:
    times = [2**62 + 1, None, -(2**62) - 1]
    with tree.writer() as w:
        other, leaf = w.append(None), w.append(None, [("log", "", time) for time in times])
    tables = [tree.path(leaf), tree.diff(leaf, other).a, tree.paths([leaf]), tree.search("log")]
    tables += [tree.follow("log").poll(), tree.export(under=leaf).read_all()]
    frames = [table.to_pandas() for table in tables]
    frames += [tree.export(under=leaf).read_pandas(), next(tree.export(under=leaf)).to_pandas()]
    for frame in frames:
        assert [event["time"] for event in frame["events"][0]] == times
        assert frame["events"].dtype == object

    file = tmp_path / "nodes.parquet"
    frames[0].to_parquet(file)
    assert rootline.events(pq.read_table(file))["time"].to_pylist() == times
    pq.write_table(tables[0], file)
    assert [event["time"] for event in pandas.read_parquet(file)["events"][0]] == times
    subprocess.run([sys.executable, "-c", f"import pandas; pandas.read_parquet({str(file)!r})"], check=True)


@pytest.mark.parametrize("name", ["time", "parent"])
def test_pandas_takes_a_changed_column_as_from_any_table(tree: Tree, name: str) -> None:
    with tree.writer() as w:
        leaf = w.append(w.append(None, [("log", "")]), [("log", "", 1)])
    numbers = pa.array([2**62 + 1, None])
    columns: list[Any] = [numbers.cast(pa.timestamp("ns", zone)) for zone in (None, "UTC")]
    columns += [pa.array(values) for values in ([0.5, None], ["a", None], [True, False])]
    columns += [numbers.cast(pa.duration("ns")), pa.array(["a", "b"]).dictionary_encode()]
    for table in (tree.paths([leaf]), rootline.events(tree.search("log"))):
        for column in columns:
            changed = table.select([c for c in table.column_names if c != name]).append_column(name, column)
            plain = changed.replace_schema_metadata().to_pandas()
            pandas.testing.assert_series_equal(changed.to_pandas()[name], plain[name])


def test_a_lone_column_keeps_every_digit_with_the_option_that_the_limits_name(tree: Tree) -> None:
    with tree.writer() as w:
        root = w.append(None)
        leaf = w.append(root, [("log", "", 2**62 + 1), ("log", "")])
    nodes = tree.paths([leaf])
    assert list(nodes["parent"].to_pandas(integer_object_nulls=True)) == [None, root]
    events = nodes["events"].to_pandas(integer_object_nulls=True)[1]
    assert [event["time"] for event in events] == [2**62 + 1, None]


def test_a_file_keeps_its_flat_numbers_in_pandas_without_the_client(tree: Tree, tmp_path: Path) -> None:
    with tree.writer() as w:
        root = w.append(None, [("log", "")])
        leaf = w.append(root, [("log", "", 2**62 + 1)])
    pq.write_table(rootline.events(tree.paths([leaf])), tmp_path / "events.parquet")
    read = "import pandas; e = pandas.read_parquet('events.parquet'); print(e.parent[1], e.time[1])"
    said = subprocess.check_output([sys.executable, "-c", read], cwd=tmp_path, text=True)
    assert said == f"{root} {2**62 + 1}\n"
