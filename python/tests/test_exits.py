"""However a process ends, its nodes are saved or it fails."""

import gc
import subprocess
import sys
from pathlib import Path

import pytest
from proxy import Proxy, refusal

from rootline import BadRequest, Conflict, Tree, host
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


def handled(error: str, call: str) -> str:
    return f"\n    with __import__('contextlib').suppress(rootline.{error}): {call}\n    "


@pytest.mark.parametrize(
    ("excuse", "status"),
    [
        ("pass", 1),
        ("tree.seal(tree.writer().first_id)", 1),
        ("w.abandon()", 0),
        ("w.abandon(); w.close()", 0),
        ("tree.seal(w.first_id)", 0),
        ("first = w.first_id; del w; gc.collect(); time.sleep(0.5); tree.seal(first)", 0),
        ("w.abandon(); os._exit(0)", 0),
    ],
)
@pytest.mark.parametrize(("http_status", "code"), [(409, "conflict"), (503, "unavailable")])
def test_only_abandoning_or_sealing_excuses_a_failure_that_was_raised(
    script: Path, tree: Tree, proxy: Proxy, http_status: int, code: str, excuse: str, status: int
) -> None:
    refuse_appends(proxy, http_status, code)
    ended, said = run(script, f"work(){handled('RootlineError', 'w.close()')}{excuse}", proxy.url, tree, 1)
    assert ended == status, said
    assert "del w" in excuse or ("300 of its nodes" in said) == bool(status), said


def test_nodes_whose_close_has_timed_out_are_saved_at_the_end(script: Path, tree: Tree, proxy: Proxy) -> None:
    outage = "from rootline.streams import Stream"
    outage += "; is_back, append = __import__('threading').Event(), Stream.append"
    outage += "; Stream.append = lambda *call: is_back.wait() and append(*call); work()"
    ending = f"{outage}{handled('Unavailable', 'w.close()')}tree._transport.retry_for = 60; is_back.set()"
    assert (run(script, ending, proxy.url, tree, 1), tree.describe().nodes) == ((0, ""), 300)


@pytest.mark.parametrize(("excuse", "status"), [("pass", 1), ("w.close()", 1), ("w.abandon()", 0)])
def test_only_abandoning_excuses_a_callback_that_has_failed(
    script: Path, tree: Tree, proxy: Proxy, excuse: str, status: int
) -> None:
    start = "work(); w.durable(w.first_id).add_done_callback(lambda saved: 1 / 0)"
    ended, said = run(script, f"{start}{handled('CallbackFailed', 'w.close()')}{excuse}", proxy.url, tree)
    assert (ended, tree.describe().nodes) == (status, 300), said


def test_a_writer_that_is_excused_takes_no_more_nodes(tree: Tree) -> None:
    abandoned, sealed = tree.writer(linger=3600), tree.writer()
    future = abandoned.durable(abandoned.append(None))
    abandoned.abandon()
    tree.seal(sealed.first_id)
    assert isinstance(future.exception(60), BadRequest)
    for w, error in (abandoned, BadRequest), (sealed, Conflict):
        with pytest.raises(error):
            w.append(None)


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
