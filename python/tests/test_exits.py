"""However a process ends, its nodes are saved or it fails."""

import gc
import subprocess
import sys
from pathlib import Path

import pytest
from proxy import Proxy, refusal

from rootline import Tree, host
from rootline.bell import Bell

START = """
import atexit, gc, multiprocessing, os, sys, time
late = []
atexit.register(lambda: [call() for call in late])
import rootline
tree = rootline.Client(sys.argv[1], retry_for=float(sys.argv[3])).tree(sys.argv[2])

def work(_=None):
    global w
    w = tree.writer(linger=3600)
    for _ in range(300):
        w.append(None)
    return 0

def worker(method):
    child = multiprocessing.get_context(method).Process(target=work)
    child.start()
    child.join()
    sys.exit(child.exitcode)
"""
ENDINGS = {
    "last line": "work()",
    "sys.exit": "sys.exit(work())",
    "os._exit": "os._exit(work())",
    "exec": "work(); os.execlp('true', 'true')",
    "collected": "work(); del w; gc.collect()",
    "collected long before": "work(); del w; time.sleep(0.5)",
    "forked worker": "worker('fork')",
    "spawned worker": "worker('spawn')",
    "fork server's worker": "worker('forkserver')",
    "bare fork": "os.fork() or os._exit(work()); sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))",
}
POOL = "with multiprocessing.get_context('fork').Pool(1) as pool: pool.map(work, [0])"


@pytest.fixture
def script(tmp_path: Path) -> Path:
    return tmp_path / "script.py"


def run(script: Path, ending: str, url: str, tree: Tree, retry_for: int = 60) -> tuple[int, str]:
    script.write_text(f"{START}\nif __name__ == '__main__':\n    {ending}\n")
    command = [sys.executable, str(script), url, tree.name, str(retry_for)]
    ended = subprocess.run(command, capture_output=True, text=True, timeout=120)
    return ended.returncode, ended.stderr


def refuse_appends(proxy: Proxy, status: int, code: str) -> None:
    proxy.rule = lambda call: refusal(status, code) if call.target.endswith("/nodes") else call.forward()


@pytest.mark.parametrize("ending", [*ENDINGS, "pool"])
def test_the_nodes_of_an_open_writer_are_saved(script: Path, tree: Tree, proxy: Proxy, ending: str) -> None:
    status, said = run(script, ENDINGS.get(ending, POOL), proxy.url, tree)
    assert (status, "rootline:" in said, tree.describe().nodes) == (0, False, 300), said


@pytest.mark.parametrize("ending", ENDINGS)
def test_nodes_that_are_refused_fail_the_process(script: Path, tree: Tree, proxy: Proxy, ending: str) -> None:
    refuse_appends(proxy, 409, "conflict")
    status, said = run(script, ENDINGS[ending], proxy.url, tree)
    assert (status, said.count("300 of its nodes")) == (1, 1), said


def test_an_outage_at_the_end_fails_the_process(script: Path, tree: Tree, proxy: Proxy) -> None:
    refuse_appends(proxy, 503, "unavailable")
    status, said = run(script, "work()", proxy.url, tree, retry_for=1)
    assert (status, "no node was saved for 1 s" in said) == (1, True), said


def test_a_pools_worker_says_what_it_lost(script: Path, tree: Tree, proxy: Proxy) -> None:
    refuse_appends(proxy, 409, "conflict")
    assert "300 of its nodes" in run(script, POOL, proxy.url, tree)[1]


def test_a_failure_that_was_raised_is_the_callers_to_judge(script: Path, tree: Tree, proxy: Proxy) -> None:
    refuse_appends(proxy, 409, "conflict")
    ending = "work()\n    with __import__('contextlib').suppress(rootline.Conflict): w.wait_durable()"
    assert run(script, ending, proxy.url, tree) == (0, "")


@pytest.mark.parametrize(
    "ending",
    [
        "w.close()",
        "pass",
        "del w; gc.collect(); time.sleep(0.5)",
        "w.wait_durable(); os._exit(0)",
    ],
)
@pytest.mark.parametrize("fault", ["1 / 0", "sys.exit(0)"])
def test_a_callback_that_raises_fails_the_process(
    script: Path, tree: Tree, proxy: Proxy, ending: str, fault: str
) -> None:
    start = f"work(); w.durable(w.first_id).add_done_callback(lambda saved: {fault})"
    status, said = run(script, f"{start}; {ending}", proxy.url, tree)
    assert (status, "Traceback" in said, tree.describe().nodes) == (1, True, 300), said


def test_a_callback_that_raises_after_the_close_fails_the_process(
    script: Path, tree: Tree, proxy: Proxy
) -> None:
    ending = "work(); w.close(); w.durable(w.first_id).add_done_callback(lambda saved: 1 / 0)"
    status, said = run(script, ending, proxy.url, tree)
    assert (status, "raised ZeroDivisionError" in said) == (1, True), said


def test_a_node_that_an_exit_handler_appends_is_saved(script: Path, tree: Tree, proxy: Proxy) -> None:
    assert run(script, "work(); late.append(lambda: w.append(None))", proxy.url, tree) == (0, "")
    assert tree.describe().nodes == 301


def test_a_collected_writer_saves_its_nodes_and_ends_its_threads(tree: Tree) -> None:
    before = set(host.threads())
    w = tree.writer(linger=3600)
    future = w.durable(w.append(None))
    assert Bell().wait_for(lambda: len(set(host.threads()) - before) > 8, 60)
    threads = set(host.threads()) - before
    del w
    gc.collect()
    for thread in threads:
        thread.join(60)
    assert (future.done(), tree.describe().nodes) == (True, 1)
    assert not threads & set(host.threads())
