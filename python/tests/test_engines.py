"""An engine in C may fork or call `exit` whatever the client's threads are doing."""

import subprocess
from pathlib import Path
from textwrap import dedent

import pytest
from cluster import Cluster
from test_guest import run

from rootline import Tree

ENGINE = """
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

int run_child(void) {
    int status;
    pid_t child = fork();
    if (!child) {
        alarm(20);
        exit(0);
    }
    waitpid(child, &status, 0);
    return status;
}

static void linger(void) { usleep(500000); }
void end_slowly(void) { atexit(linger); }
void call_at_exit(void (*call)(void)) { atexit(call); }
"""
#: The slow hook runs after Arrow's destructors, so a thread that goes on through Arrow has time to crash.
START = """
import ctypes, os, sys, threading, time
engine = ctypes.CDLL(sys.argv[3])
engine.end_slowly()
import rootline
tree = rootline.Client(sys.argv[1]).tree(sys.argv[2])
def repeat(call):
    threading.Thread(target=lambda: all(call() or True for _ in iter(int, 1)), daemon=True).start()
"""
EXITS = {
    "on the main thread": "ctypes.CDLL(None).exit(3)",
    "on another": "threading.Thread(target=ctypes.CDLL(None).exit, args=[3]).start(), time.sleep(60)",
}


@pytest.fixture(scope="module")
def engine(tmp_path_factory: pytest.TempPathFactory) -> Path:
    library = tmp_path_factory.mktemp("engine") / "engine.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=ENGINE.encode(), check=True)
    return library


@pytest.fixture
def arguments(cluster: Cluster, tree: Tree, engine: Path) -> list[str]:
    return [cluster.url, tree.name, str(engine)]


def test_a_child_that_c_forks_ends_without_python(tree: Tree, arguments: list[str]) -> None:
    text = """
    (w := tree.writer(linger=3600)).append(None)
    repeat(int)
    for library in [engine, ctypes.PyDLL(sys.argv[3])] * 2:
        assert library.run_child() == 0
    """
    assert (run(START + dedent(text), *arguments), tree.describe().nodes) == ((0, ""), 1)


@pytest.mark.parametrize("ending", EXITS)
def test_a_callback_reads_during_the_exit(tree: Tree, arguments: list[str], ending: str) -> None:
    text = """
    w = tree.writer(linger=3600)
    w.wait_durable(root := w.append(None, [("log", "boot")]))
    read = lambda: (rootline.events(tree.path(root), text=True), tree.paths([root]), tree.export().read_all())
    read()
    w.durable(w.append(root)).add_done_callback(lambda _: (read(), w.append(root)))
    """
    assert (run(START + dedent(text) + EXITS[ending], *arguments), tree.describe().nodes) == ((3, ""), 3)


def test_nodes_are_saved_before_any_later_destructor_runs(tree: Tree, arguments: list[str]) -> None:
    text = """
    (w := tree.writer(linger=3600)).append(None)
    engine.call_at_exit(hook := ctypes.CFUNCTYPE(None)(lambda: ctypes.CDLL(None)._exit(7)))
    ctypes.CDLL(None).exit(0)
    """
    assert (run(START + dedent(text), *arguments), tree.describe().nodes) == ((7, ""), 1)


def test_a_later_hook_in_c_can_append(tree: Tree, arguments: list[str]) -> None:
    text = """
    w = tree.writer(linger=3600)
    engine.call_at_exit(hook := ctypes.CFUNCTYPE(None)(lambda: w.append(w.append(None)) and None))
    ctypes.CDLL(None).exit(0)
    """
    assert (run(START + dedent(text), *arguments), tree.describe().nodes) == ((0, ""), 2)


@pytest.mark.parametrize("ending", EXITS)
@pytest.mark.parametrize("work", ["w.append(root)", "tree.path(root)", "tree.export(under=leaf).read_all()"])
def test_busy_threads_do_not_crash_the_exit(tree: Tree, arguments: list[str], ending: str, work: str) -> None:
    text = f"""
    w = tree.writer()
    w.wait_durable(leaf := w.append(root := w.append(None)))
    for _ in range(4):
        repeat(lambda: {work})
    time.sleep(0.1)
    w.append(root, key="last")
    """
    assert run(START + dedent(text) + EXITS[ending], *arguments) == (3, "")
    assert tree.find_key("last")


def test_reading_threads_do_not_abort_the_end_of_python(arguments: list[str]) -> None:
    text = """
    w = tree.writer()
    w.wait_durable(root := w.append(None))
    for _ in range(20):
        repeat(lambda: tree.path(root))
    time.sleep(0.3)
    """
    for _ in range(3):
        assert run(START + dedent(text), *arguments) == (0, "")


def test_threads_that_read_exports_do_not_abort_a_slow_end_of_python(arguments: list[str]) -> None:
    text = """
    class Slow:
        def __del__(self, sleep=time.sleep):
            sleep(1)
    with tree.writer() as w:
        [w.append(None) for _ in range(1000)]
    for _ in range(8):
        repeat(lambda: tree.export().read_all())
    sys.slow, rootline.standstill.EXIT_WAIT_S = Slow(), 20
    time.sleep(0.3)
    """
    for _ in range(3):
        assert run(START + dedent(text), *arguments) == (0, "")


def test_an_idle_writer_does_not_hold_the_exit_up(arguments: list[str]) -> None:
    text = "rootline.standstill.EXIT_WAIT_S = 3600; (w := tree.writer()).append(None)\n"
    for ending in (*EXITS.values(), "sys.exit(3)"):
        assert run(START + text + ending, *arguments) == (3, "")
