"""The paths on disk serve every process of one user, in both languages, and change no answer."""

import fcntl
import json
import os
import random
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple
from unittest.mock import Mock

import pyarrow as pa
import pytest
from cluster import Cluster, append_chain, cluster_up, program
from proxy import Answer, Call, Proxy
from test_held_paths import append_line

import rootline
from rootline import Client, Tree, disk, host

TRUNK = 8000

#: Gives each node's id, key and bodies.
Read = Callable[..., list[Any]]


class Sent(NamedTuple):
    rows: int
    has_keys: bool


@pytest.fixture(autouse=True)
def folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    monkeypatch.setenv("ROOTLINE_PATH_CACHE", str(tmp_path / "paths"))
    return tmp_path / "paths"


@pytest.fixture
def trunk(tree: Tree) -> list[int]:
    return grow(tree, None, TRUNK)


@pytest.fixture
def sent(proxy: Proxy) -> list[Sent]:
    return watch(proxy)


def watch(proxy: Proxy) -> list[Sent]:
    def rule(call: Call) -> Answer:
        answer = call.forward()
        if "rootline-rows" in answer.headers:
            all_sent.append(Sent(int(answer.headers["rootline-rows"]), "keys=none" not in call.target))
        return answer

    all_sent = list[Sent]()
    proxy.rule = rule
    return all_sent


def grow(tree: Tree, parent: int | None, nodes: int) -> list[int]:
    """Three nodes in four have a log, and one in a hundred a fault."""
    rng, ids = random.Random(f"{parent} {nodes}"), list[int]()
    with tree.writer() as w:
        for number in range(nodes):
            kinds = ["log"] * (number % 4 > 0) + ["fault"] * (number % 100 == 0)
            events = [rootline.Event(kind, rng.randbytes(30).hex()) for kind in kinds]
            ids.append(parent := w.append(parent, key=rng.randbytes(16).hex(), events=events))
    return ids


def in_python(url: str, tree: str, leaf: int, *, cache_bytes: int = 1 << 28, **query: Any) -> list[Any]:
    nodes = Client(url, cache_bytes=cache_bytes).tree(tree).path(leaf, **query).to_pylist()
    return [(node["id"], node["key"], [event["body"].decode() for event in node["events"]]) for node in nodes]


def command(url: str, tree: str, leaf: int, **query: Any) -> list[str]:
    options = ["--nodes", "matching" if query.get("matching_only") else "all"]
    options += ["--with-keys", query.get("keys", "all"), "--format", "json", "--url", url]
    options += [
        word for name in ("kinds", "contains") if name in query for word in (f"--{name}", query[name])
    ]
    return [str(program()), "path", tree, "--id", str(leaf), *options]


def in_rust(url: str, tree: str, leaf: int, **query: Any) -> list[Any]:
    ended = subprocess.run(command(url, tree, leaf, **query), capture_output=True, check=True, timeout=60)
    assert not ended.stderr
    return parsed(ended.stdout)


def parsed(output: bytes) -> list[Any]:
    nodes = json.loads(output)["nodes"]
    return [(int(n["id"]), n.get("key"), [event["body"] for event in n.get("events", [])]) for n in nodes]


def uncached(url: str, tree: str, leaf: int, **query: Any) -> list[Any]:
    return in_python(url, tree, leaf, cache_bytes=0, **query)


def paths_in(folder: Path) -> list[Path]:
    return sorted(folder.glob("*.arrows"))


either = pytest.mark.parametrize("read", [in_python, in_rust])
QUERIES: list[dict[str, Any]] = [
    {},
    {"kinds": "log,fault", "keys": "matching"},
    {"kinds": "log", "matching_only": True, "keys": "none"},
    {"kinds": "log", "matching_only": True},
]


@either
@pytest.mark.parametrize("write", [in_python, in_rust])
def test_a_new_process_fetches_only_the_rest(
    write: Read, read: Read, tree: Tree, trunk: list[int], proxy: Proxy, sent: list[Sent], folder: Path
) -> None:
    leaves = [grow(tree, trunk[-1], 5)[-1], grow(tree, trunk[7000], 7)[-1], trunk[400], trunk[401], trunk[0]]
    for query in QUERIES:
        write(proxy.url, tree.name, trunk[-1], **query)
        sent.clear()
        for leaf in leaves:
            assert read(proxy.url, tree.name, leaf, **query) == uncached(proxy.node, tree.name, leaf, **query)
        assert len(sent) == len(leaves)
        assert max(each.rows for each in sent) <= 8
    assert len(paths_in(folder)) == len(QUERIES)
    assert {path.stat().st_mode & 0o777 for path in [folder, *folder.iterdir()]} == {0o700, 0o600}


@either
def test_keys_are_fetched_once_for_all_filters(
    read: Read, tree: Tree, trunk: list[int], proxy: Proxy, sent: list[Sent]
) -> None:
    filters: list[dict[str, str]] = [{"kinds": "fault"}, {}, {"kinds": "log"}, {"contains": "a b,%2C"}]
    for leaves in trunk, grow(tree, None, TRUNK):
        sent.clear()
        for leaf, query in zip(leaves[::-1], filters * 2, strict=False):
            assert read(proxy.url, tree.name, leaf, **query) == uncached(proxy.node, tree.name, leaf, **query)
        assert sum(each.rows for each in sent if each.has_keys) == TRUNK + 7
        assert sum(each.rows > 1 for each in sent) <= 4 + 2


@either
def test_a_path_that_has_grown_replaces_the_shorter_one(
    read: Read, tree: Tree, trunk: list[int], proxy: Proxy, sent: list[Sent], folder: Path
) -> None:
    for leaf in trunk[3999], trunk[-1], trunk[-1]:
        assert read(proxy.url, tree.name, leaf) == uncached(proxy.node, tree.name, leaf)
    assert ([each.rows for each in sent], len(paths_in(folder))) == ([4000, 4001, 1], 1)


def flip(path: Path, at: float) -> None:
    content = bytearray(path.read_bytes())
    content[int(at * (len(content) - 1))] ^= 1
    path.write_bytes(content)


@either
def test_a_damaged_path_is_fetched_and_written_again(
    read: Read, tree: Tree, trunk: list[int], proxy: Proxy, sent: list[Sent], folder: Path
) -> None:
    read(proxy.url, tree.name, trunk[-1], kinds="log", keys="none")
    (other,) = paths_in(folder)
    of_another_filter, expected = other.read_bytes(), uncached(proxy.node, tree.name, trunk[-1])
    other.unlink()
    damages: list[Callable[[Path], object]] = [
        lambda path: flip(path, 0),
        lambda path: flip(path, 0.6),
        lambda path: flip(path, 1),
        lambda path: os.truncate(path, path.stat().st_size - 8),
        lambda path: os.truncate(path, 0),
        lambda path: path.write_bytes(path.read_bytes() * 2),
        lambda path: path.write_bytes(of_another_filter),
        lambda path: path.chmod(0o666),
    ]
    read(proxy.url, tree.name, trunk[-1])
    for damage in damages:
        damage(*paths_in(folder))
        sent.clear()
        assert read(proxy.url, tree.name, trunk[-1]) == read(proxy.url, tree.name, trunk[-1]) == expected
        assert [each.rows for each in sent] == [1, TRUNK, 1]


@either
def test_the_folder_stays_within_its_size_and_keeps_other_files(
    read: Read, tree: Tree, proxy: Proxy, sent: list[Sent], folder: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    leaves = [grow(tree, None, TRUNK + more)[-1] for more in range(4)]
    read(proxy.url, tree.name, leaves[0])
    (first,) = paths_in(folder)
    most_bytes = first.stat().st_size * 5 // 2
    monkeypatch.setenv("ROOTLINE_PATH_CACHE_BYTES", str(most_bytes))
    (notes := folder / "notes.arrows").touch()
    os.utime(notes, (0, 0))
    (abandoned := folder / f"{first.name[:65]}-1f.part").write_bytes(bytes(most_bytes // 2))
    sent.clear()
    for leaf in leaves[1], leaves[0], leaves[2], leaves[0], leaves[3], leaves[0], leaves[1]:
        assert read(proxy.url, tree.name, leaf) == uncached(proxy.node, tree.name, leaf)
        assert sum(path.stat().st_size for path in folder.iterdir()) <= most_bytes
    assert [each.rows == 1 for each in sent][3:] == [True, False, True, False]
    assert notes.exists()
    assert not abandoned.exists()

    shutil.rmtree(folder)
    monkeypatch.setenv("ROOTLINE_PATH_CACHE_BYTES", "100000")
    assert len(read(proxy.url, tree.name, leaves[0])) == TRUNK
    assert not paths_in(folder)


@pytest.mark.parametrize("is_python", [True, False])
def test_a_write_that_fails_halfway_leaves_nothing(
    is_python: bool, tree: Tree, trunk: list[int], proxy: Proxy, folder: Path
) -> None:
    script = f"import rootline; rootline.Client({proxy.url!r}).tree({tree.name!r}).path({trunk[-1]})"
    run = [sys.executable, "-c", script] if is_python else command(proxy.url, tree.name, trunk[-1])
    as_if_full = ["bash", "-c", 'trap "" XFSZ; ulimit -f 100; exec "$@"', "-", *run]
    assert not subprocess.run(as_if_full, capture_output=True, check=True, timeout=60).stderr
    assert [path.suffix for path in folder.iterdir()] == [".first"]


@either
def test_a_folder_that_others_can_write_is_neither_read_nor_written(
    read: Read, tree: Tree, trunk: list[int], proxy: Proxy, sent: list[Sent], folder: Path
) -> None:
    read(proxy.url, tree.name, trunk[-1])
    before, me = sorted(folder.iterdir()), os.geteuid()
    for mode, owner in [(0o770, me), (0o1777, me), *[(0o700, 12345)] * (me == 0)]:
        os.chown(folder, owner, -1)
        folder.chmod(mode)
        sent.clear()
        read(proxy.url, tree.name, trunk[-1])
        read(proxy.url, tree.name, trunk[-1], kinds="log")
        assert ([each.rows for each in sent], sorted(folder.iterdir())) == ([TRUNK, TRUNK], before)


@either
def test_a_folder_that_cannot_be_written_or_made_costs_only_time(
    read: Read, tree: Tree, trunk: list[int], proxy: Proxy, sent: list[Sent], folder: Path
) -> None:
    read(proxy.url, tree.name, trunk[3999])
    folder.chmod(0o500)
    expected = uncached(proxy.node, tree.name, trunk[-1])
    assert read(proxy.url, tree.name, trunk[-1]) == expected
    folder.chmod(0o700)
    shutil.rmtree(folder)
    folder.touch()
    assert read(proxy.url, tree.name, trunk[-1]) == expected
    assert [each.rows for each in sent] == [4000, 4001, TRUNK]


@either
def test_it_is_in_the_users_caches_unless_it_is_turned_off(
    read: Read, tree: Tree, trunk: list[int], proxy: Proxy, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delenv("XDG_CACHE_HOME", raising=False)
    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.setenv("ROOTLINE_PATH_CACHE", "off")
    read(proxy.url, tree.name, trunk[-1])
    monkeypatch.delenv("ROOTLINE_PATH_CACHE")
    uncached(proxy.url, tree.name, trunk[-1])
    assert not list(tmp_path.iterdir())
    read(proxy.url, tree.name, trunk[-1])
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "other"))
    read(proxy.url, tree.name, trunk[-1])
    assert [len(paths_in(tmp_path / each / "rootline/paths")) for each in (".cache", "other")] == [1, 1]

    for name, value in ("ROOTLINE_PATH_CACHE_BYTES", "lots"), ("ROOTLINE_PATH_CACHE", "false"):
        monkeypatch.setenv(name, value)
        with pytest.raises((rootline.BadRequest, subprocess.CalledProcessError)) as raised:
            read(proxy.url, tree.name, trunk[-1])
        assert f"{name} must be" in str(getattr(raised.value, "stderr", raised.value))


@either
def test_a_first_process_that_hangs_holds_the_next_up_only_briefly(
    read: Read, tree: Tree, trunk: list[int], proxy: Proxy, folder: Path
) -> None:
    read(proxy.url, tree.name, trunk[10])
    (first,) = folder.iterdir()
    with first.open() as locked:
        fcntl.flock(locked, fcntl.LOCK_EX)
        assert len(read(proxy.url, tree.name, trunk[-1])) == TRUNK


@either
def test_a_first_process_whose_path_keeps_arriving_is_waited_for(
    read: Read, tree: Tree, trunk: list[int], proxy: Proxy, sent: list[Sent], folder: Path
) -> None:
    read(proxy.url, tree.name, trunk[-2])
    (first,), (path,) = folder.glob("*.first"), paths_in(folder)
    arriving = path.rename(folder / "arriving")
    sent.clear()
    with first.open() as locked, ThreadPoolExecutor() as pool:
        fcntl.flock(locked, fcntl.LOCK_EX)
        nodes = pool.submit(read, proxy.url, tree.name, trunk[-1])
        for _ in range(40):
            first.touch()
            time.sleep(0.1)
        arriving.rename(path)
        fcntl.flock(locked, fcntl.LOCK_UN)
        assert len(nodes.result()) == TRUNK
    assert [each.rows for each in sent] == [2]


@either
def test_the_first_process_shows_that_its_path_is_arriving(
    read: Read, tree: Tree, trunk: list[int], proxy: Proxy, folder: Path
) -> None:
    def age(call: Call) -> Answer:
        for first in folder.glob("*.first") if "/path" in call.target else ():
            os.utime(first, (0, 0))
        return call.forward()

    proxy.rule = age
    read(proxy.url, tree.name, trunk[-1])
    assert [first.stat().st_mtime > 0 for first in folder.glob("*.first")] == [True]


@either
def test_a_path_that_is_deleted_during_the_request_still_serves_it(
    read: Read, tree: Tree, trunk: list[int], proxy: Proxy, folder: Path
) -> None:
    def evict(call: Call) -> Answer:
        shutil.rmtree(folder, ignore_errors=True)
        return call.forward()

    expected = read(proxy.url, tree.name, trunk[-1])
    proxy.calls.clear()
    proxy.rule = evict
    assert read(proxy.url, tree.name, trunk[-1]) == expected
    assert sum("/path" in call.target for call in proxy.calls) == 1


def test_processes_that_write_and_evict_at_once_get_right_answers(
    tree: Tree, proxy: Proxy, folder: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("ROOTLINE_PATH_CACHE_BYTES", "1500000")
    rng, lineages = random.Random(1), [grow(tree, None, TRUNK + more) for more in range(2)]
    questions = [(rng.choice(rng.choice(lineages)[3000:]), rng.choice(QUERIES)) for _ in range(48)]
    for start in range(0, len(questions), 12):
        commands = [command(proxy.node, tree.name, leaf, **query) for leaf, query in questions[start:][:8]]
        running = [subprocess.Popen(each, stdout=subprocess.PIPE) for each in commands]
        own = [in_python(proxy.node, tree.name, leaf, **query) for leaf, query in questions[start:][8:12]]
        answers = [parsed(process.communicate(timeout=60)[0]) for process in running] + own
        assert answers == [uncached(proxy.node, tree.name, leaf, **q) for leaf, q in questions[start:][:12]]
    assert 0 < sum(path.stat().st_size for path in folder.iterdir()) <= 1_500_000


@either
def test_a_tree_that_was_pruned_or_dropped_is_answered_as_it_is_now(
    read: Read, client: Client, tree: Tree, trunk: list[int], proxy: Proxy
) -> None:
    with tree.writer() as w:
        crash = w.append(trunk[6000], events=[rootline.Event("crash", "boom")])
    read(proxy.url, tree.name, trunk[-1])
    client.close_tree(tree.name)
    client.prune_tree(tree.name, keep="crash")
    assert read(proxy.url, tree.name, crash) == uncached(proxy.node, tree.name, crash)
    with pytest.raises((rootline.FinalError, subprocess.CalledProcessError)):
        read(proxy.url, tree.name, trunk[-1])

    client.drop_tree(tree.name)
    with client.create_tree(tree.name).writer() as w:
        leaf = append_chain(w, None, TRUNK)[-1]
    assert read(proxy.url, tree.name, leaf) == uncached(proxy.node, tree.name, leaf)


def test_a_restored_copy_or_another_cluster_with_the_same_names_and_ids_lends_nothing(tmp_path: Path) -> None:
    with cluster_up(tmp_path / "a") as cluster:
        Client(cluster.url).create_tree("t")
        root = int(Client(cluster.url)._transport.json("POST", "/v1/trees/t/streams")["first_id"])
        append_line(cluster.url, range(root, root + TRUNK), None, "root")
    (tmp_path / "a/cluster.json").unlink(missing_ok=True)
    shutil.copytree(tmp_path / "a", tmp_path / "b")
    fork, leaf = root + TRUNK, root + 2 * TRUNK - 1
    with cluster_up(tmp_path / "a") as a, cluster_up(tmp_path / "b") as b, Proxy(a.url) as proxy:
        clusters = {"a": a.url, "b": b.url}
        for name, url in clusters.items():
            append_line(url, range(fork, leaf + 1), fork - 1, name)
        reads: list[tuple[Read, dict[str, Any]]] = [
            (in_python, {}),
            (in_rust, {}),
            (in_rust, {"contains": "x"}),
        ]
        for read, query in [*reads, (in_python, {"contains": "y"})]:
            for name, proxy.node in clusters.items():
                assert read(proxy.url, "t", leaf, **query)[TRUNK][1] == name

        # The history changes between the request that confirms the keys and the one for the events.
        def switch(call: Call) -> Answer:
            call.node = b.url if "keys=none" in call.target else a.url
            return call.forward()

        proxy.node = a.url
        in_python(proxy.url, "t", leaf)
        proxy.rule = switch
        for read, text in (in_python, "p"), (in_rust, "r"):
            proxy.calls.clear()
            assert read(proxy.url, "t", leaf, contains=text)[TRUNK][1] == "a"
            assert sum("/path" in call.target for call in proxy.calls) == 3

        # Each cluster's own address has its own files.
        with Proxy(b.url) as other:
            in_python(other.url, "t", leaf)
            in_rust(other.url, "t", leaf, keys="none")
            assert not any("rootline-held-tags" in map(str.lower, call.headers) for call in other.calls)
            other.shutdown()
        proxy.shutdown()


@pytest.mark.parametrize("language", ["python", "rust"])
def test_a_limit_on_the_size_of_files_costs_only_time(
    language: str, cluster: Cluster, tree: Tree, trunk: list[int], folder: Path
) -> None:
    """Passing it ends a process, unless that ignores the signal. A program that embeds Python may not."""
    script = f"""
import rootline, signal
signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
assert len(rootline.Client({cluster.url!r}).tree({tree.name!r}).path({trunk[-1]})) == {TRUNK}
"""
    asker = (
        [sys.executable, "-Bc", script]
        if language == "python"
        else command(cluster.url, tree.name, trunk[-1])
    )
    subprocess.run(
        ["sh", "-c", 'ulimit -f 100 && exec "$@"', "sh", *asker], stdout=subprocess.PIPE, check=True
    )
    assert not [*folder.glob("*.part"), *paths_in(folder)]


def test_queries_at_once_share_the_open_files(tree: Tree, proxy: Proxy, folder: Path) -> None:
    """Otherwise 200 of them pass the usual limit of 1,024."""
    for _ in range(4):
        in_python(proxy.url, tree.name, leaf := grow(tree, None, TRUNK)[-1])
    reader, all_have_asked = Client(proxy.url).tree(tree.name), threading.Barrier(21, timeout=60)
    reader.path(leaf)

    def wait_for_all(call: Call) -> Answer:
        all_have_asked.wait()
        all_have_asked.wait()
        return call.forward()

    def open_paths() -> int:
        return sum(file.resolve().parent == folder for file in Path("/proc/self/fd").iterdir())

    proxy.rule = wait_for_all
    with ThreadPoolExecutor(20) as threads:
        paths = threads.map(reader.path, [leaf] * 20)
        all_have_asked.wait()
        during = open_paths()
        all_have_asked.wait()
        assert {len(path) for path in paths} == {TRUNK}
    assert (during, open_paths()) == (3, 0)


def test_a_file_is_not_offered_while_it_is_being_closed(
    cluster: Cluster, tree: Tree, trunk: list[int], folder: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Another thread may run during `close`."""
    in_python(cluster.url, tree.name, trunk[-1])
    close, offered = os.close, []

    def close_and_look(descriptor: int) -> None:
        if Path(f"/proc/self/fd/{descriptor}").resolve() in (paths := paths_in(folder)):
            offered.append(any(path in disk._offered for path in paths))
        close(descriptor)

    monkeypatch.setattr(host.os, "close", close_and_look)
    in_python(cluster.url, tree.name, trunk[-1])
    assert offered == [False]


@pytest.mark.parametrize("failure", [pa.ArrowInvalid("offset overflow"), MemoryError()])
def test_a_path_that_cannot_be_encoded_is_only_not_kept(
    cluster: Cluster, tree: Tree, trunk: list[int], monkeypatch: pytest.MonkeyPatch, failure: Exception
) -> None:
    monkeypatch.setattr(disk, "encode", Mock(side_effect=failure))
    assert len(in_python(cluster.url, tree.name, trunk[-1])) == TRUNK


def test_a_path_that_is_too_large_is_not_encoded(
    cluster: Cluster, tree: Tree, trunk: list[int], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("ROOTLINE_PATH_CACHE_BYTES", "100000")
    monkeypatch.setattr(disk, "encode", Mock(side_effect=AssertionError))
    assert len(in_python(cluster.url, tree.name, trunk[-1])) == TRUNK
