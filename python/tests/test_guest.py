"""The client shares no state with the simulation that it records, and works whatever that has replaced."""

import copy
import multiprocessing
import os
import pickle
import subprocess
import sys
from pathlib import Path
from textwrap import dedent

import pytest
from proxy import Answer, Call, Proxy, refusal
from test_exits import refuse_appends

import rootline
from rootline import Client, Tree

START = """
import _thread, http.client, os, queue, random, secrets, select, socket, ssl, sys, threading, time, uuid
nap, used = time.sleep, []
def forbid(owner, *names):
    def trap(*_, **__):
        used.append(owner.__name__)
        raise AssertionError(f"the client has used {owner.__name__}")
    for name in names:
        setattr(owner, name, trap)
"""
#: Each of these would take the client a draw, a tick or a turn of the simulation's.
REPLACEMENTS = {
    "generators": """
        forbid(random, "random", "uniform", "getrandbits", "randrange", "Random", "SystemRandom")
        forbid(os, "urandom"), forbid(uuid, "uuid1", "uuid4"), forbid(secrets, "token_bytes", "token_hex")
    """,
    "clocks": 'forbid(time, "sleep", "time", "time_ns", "monotonic", "monotonic_ns", "perf_counter")',
    "a frozen clock": "time.monotonic = time.time = lambda: 5.0; time.sleep = lambda _: None",
    "a racing clock": "time.monotonic = time.time = iter(range(0, 10**18, 10**6)).__next__",
    "freezegun": "import freezegun; freezegun.freeze_time('2001-02-03').start()",
    "gevent": """
        import gevent.monkey
        gevent.monkey.patch_all()
        nap = nap if "rootline" in sys.modules else time.sleep
    """,
    "conditions": """
        class Condition(threading.Condition):
            def notify_all(self):
                used.append("Condition")
        threading.Condition = Condition
    """,
    "threads": """
        forbid(threading.Thread, "start"), forbid(_thread, "start_new_thread"), forbid(queue, "SimpleQueue")
    """,
    "sockets": """
        forbid(socket, "socket", "create_connection", "getaddrinfo"), forbid(select, "select", "poll")
        forbid(http.client.HTTPConnection, "request", "connect")
    """,
    "the default timeout": "socket.setdefaulttimeout(0)",
}
USE = """
tree = rootline.Client(sys.argv[1], retry_for=20).tree(sys.argv[2])
w = tree.writer()
root = w.append(None, [("log", "boot")])
while w.durable_until == root:  # It is sent although nobody waits.
    nap(0.01)
leaf = w.durable(w.append(root, [("crash", "disk full")])).result()
assert tree.path(leaf).num_rows == tree.export().read_all().num_rows == 2
assert tree.diff(root, leaf).b.num_rows == 1
follower = tree.follow("crash")
assert [follower.poll().num_rows for _ in range(2)] == [1, 0]
try:
    rootline.Client(sys.argv[1], retry_for=0.3).tree("down").describe()
except rootline.Unavailable:
    w.append(leaf)  # For the exit to save.
assert not used, used
"""


def run(text: str, *arguments: str, **env: str) -> tuple[int, str]:
    command = [sys.executable, "-W", "ignore", "-c", text, *arguments]
    ended = subprocess.run(command, capture_output=True, text=True, timeout=60, env={**os.environ, **env})
    return ended.returncode, ended.stderr


def refuse_every_first_try(proxy: Proxy) -> None:
    tried = set[tuple[str, bytes]]()

    def rule(call: Call) -> Answer:
        is_first = (call.target, call.body) not in tried
        tried.add((call.target, call.body))
        return refusal(503, "unavailable") if is_first or call.target.endswith("/down") else call.forward()

    proxy.rule = rule


@pytest.mark.parametrize("is_imported_first", [True, False])
@pytest.mark.parametrize("replacement", REPLACEMENTS)
def test_the_client_works_whatever_the_program_has_replaced(
    tree: Tree, proxy: Proxy, replacement: str, is_imported_first: bool
) -> None:
    refuse_every_first_try(proxy)
    steps = [dedent(REPLACEMENTS[replacement]), "import rootline"]
    libraries = "import pandas"  # Its import reads the clock, and crashes under freezegun.
    text = "\n".join([START, libraries, *(reversed(steps) if is_imported_first else steps), USE])
    assert (run(text, proxy.url, tree.name), tree.describe().nodes) == ((0, ""), 3)
    assert sum(call.target.endswith("/down") for call in proxy.calls) in range(2, 7), "it paused in real time"


def test_a_seed_replays_its_run_although_appends_are_retried(tree: Tree, proxy: Proxy) -> None:
    refuse_every_first_try(proxy)
    text = f"""{START}
import numpy
random.seed(7), numpy.random.seed(7)
states = lambda: (random.getstate(), repr(numpy.random.get_state()), threading.enumerate())
before = states()
import rootline
{USE}
assert states() == before
"""
    assert run(text, proxy.url, tree.name) == (0, "")


def test_a_greenlet_can_wait_for_a_hand_over(tree: Tree, proxy: Proxy) -> None:
    text = """
    import gevent.monkey; gevent.monkey.patch_all()
    import queue, sys, rootline
    states = queue.Queue()
    with rootline.Client(sys.argv[1]).tree(sys.argv[2]).writer() as w:
        w.durable(w.append(None)).add_done_callback(lambda saved: states.put(saved.result()))
        assert states.get() == w.first_id
    """
    assert run(dedent(text), proxy.url, tree.name) == (0, "")


def test_a_callback_that_logs_can_start_a_worker(tree: Tree, proxy: Proxy) -> None:
    text = """
    import multiprocessing, sys, threading, rootline
    worker = multiprocessing.get_context("fork").Process(target=int)
    with rootline.Client(sys.argv[1]).tree(sys.argv[2]).writer() as w:
        w.durable(w.append(None)).add_done_callback(lambda _: (threading.current_thread(), worker.start()))
    worker.join(), sys.exit(worker.exitcode)
    """
    assert run(dedent(text), proxy.url, tree.name) == (0, "")


def test_the_import_replaces_no_name() -> None:
    text = """
    import _signal, builtins, os, pandas, posix, random, signal, socket, ssl, sys, threading, time
    modules = _signal, builtins, os, posix, random, signal, socket, ssl, threading, time
    look = lambda: {(each, name): id(it) for each in modules for name, it in vars(each).items()}
    before = look()
    import rootline
    assert look() == before
    """
    assert run(dedent(text)) == (0, "")


FUZZER = """
import atexit, ctypes, multiprocessing, sys, threading
import rootline
tree = rootline.Client(sys.argv[1]).tree(sys.argv[2])
def work():
    global w
    w = tree.writer(linger=3600)
    for _ in range(500):
        w.append(None, [("pass", "")])
"""
C_EXITS = {
    "without Python's lock": "work(); ctypes.CDLL(None).exit(3)",
    "with Python's lock": "work(); ctypes.PyDLL(None).exit(3)",
    "on a thread": "work(); threading.Thread(target=ctypes.CDLL(None).exit, args=[3]).start()",
    "in a worker": """
tree.writer()
worker = multiprocessing.get_context("fork").Process(target=lambda: (work(), ctypes.CDLL(None).exit(3)))
worker.start(), worker.join(), sys.exit(worker.exitcode)
""",
}


@pytest.mark.parametrize("ending", C_EXITS)
def test_the_exit_of_c_saves_the_nodes_or_fails(tree: Tree, proxy: Proxy, ending: str) -> None:
    assert (run(FUZZER + C_EXITS[ending], proxy.url, tree.name), tree.describe().nodes) == ((3, ""), 500)
    refuse_appends(proxy, 409, "conflict")
    status, said = run(FUZZER + C_EXITS[ending], proxy.url, tree.name)
    assert (status, "500 of its nodes" in said) == (1, True), said


@pytest.mark.parametrize(
    "text", ["work(); w.close(); atexit._clear()", "atexit.register(lambda: (work(), w.close()))"]
)
def test_the_hook_in_c_never_outlives_python(tree: Tree, proxy: Proxy, text: str) -> None:
    assert (run(FUZZER + text, proxy.url, tree.name), tree.describe().nodes) == ((0, ""), 500)


def test_a_saved_follower_holds_no_token_and_takes_that_of_its_next_process(
    guarded_url: str, tmp_path: Path
) -> None:
    client = Client(guarded_url, token="append-secret")
    tree = client.create_tree("guarded")
    follower = tree.follow(since="now")
    for each in (client, tree, follower):
        assert b"secret" not in pickle.dumps(each)
        assert "secret" not in repr(each)
    (file := tmp_path / "position").write_bytes(pickle.dumps(follower))
    with copy.deepcopy(tree).writer() as w:
        w.append(None, [("crash", "")])
    text = f"import pickle; assert next(pickle.load(open({str(file)!r}, 'rb'))).num_rows == 1"
    assert "Unauthorized" in run(text)[1]
    assert run(text, ROOTLINE_TOKEN="read-secret") == (0, "")


@pytest.mark.filterwarnings("ignore:.*multi-threaded:DeprecationWarning")
@pytest.mark.parametrize("method", ["fork", "spawn", "forkserver"])
def test_a_worker_gets_the_token_of_the_tree_that_it_is_sent_and_no_other(
    guarded_url: str, method: str
) -> None:
    tree = Client(guarded_url, token="append-secret").create_tree("guarded")
    stranger = Client(guarded_url).tree("guarded")
    with multiprocessing.get_context(method).Pool(1) as pool:
        assert pool.apply(Tree.describe, [tree]).nodes == 0
        with pytest.raises(rootline.Unauthorized):
            pool.apply(Tree.describe, [stranger])
