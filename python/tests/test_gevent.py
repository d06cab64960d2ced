"""Under gevent a program goes on while the client waits, and it forks and ends as any other does."""

import time
from textwrap import dedent

import pytest
from proxy import Answer, Call, Proxy
from test_exits import refuse_appends
from test_guest import run

from rootline import Tree

START = """
import gevent.monkey; gevent.monkey.patch_all()
import concurrent.futures, ctypes, os, signal, sys, time, rootline
tree = rootline.Client(sys.argv[1], retry_for=20).tree(sys.argv[2])
def hand_over():
    global w
    w = tree.writer(linger=3600)
    w.durable(w.append(None)).add_done_callback(lambda saved: w.append(saved.result()))
def in_the_hub(call):
    signal.signal(signal.SIGALRM, lambda *_: call())
    signal.setitimer(signal.ITIMER_REAL, 0.2)
    time.sleep(50)
"""
ENDINGS = {
    "the last line": "hand_over()",
    "C's exit": "hand_over(), ctypes.CDLL(None).exit(0)",
    "C's exit in a greenlet": "hand_over(), gevent.spawn(ctypes.PyDLL(None).exit, 0).join()",
    "a handler": "hand_over(), in_the_hub(lambda: os._exit(0))",
    "a writer from the pool of threads": "gevent.get_hub().threadpool.apply(hand_over)",
    "a destructor": """
        class Run:
            def __del__(self):
                self.w.append(self.w.append(None))
        run = Run()
        run.w = tree.writer()
    """,
}


@pytest.mark.parametrize("ending", ENDINGS)
def test_an_ending_saves_or_fails(tree: Tree, proxy: Proxy, ending: str) -> None:
    text = START + dedent(ENDINGS[ending])
    assert (run(text, proxy.url, tree.name), tree.describe().nodes) == ((0, ""), 2)
    refuse_appends(proxy, 409, "conflict")
    status, said = run(text, proxy.url, tree.name)
    assert (status, "may not be saved" in said) == (1, True), said


def test_a_handler_can_close_but_does_not_wait_for_a_callback_that_it_holds_up(
    tree: Tree, proxy: Proxy
) -> None:
    text = """
    other, has_begun = tree.writer(linger=3600), gevent.event.Event()
    other.durable(other.append(None)).add_done_callback(lambda _: (has_begun.set(), time.sleep(3600)))
    other.wait_durable(), has_begun.wait(), hand_over()
    def stop():
        w.close()
        try:
            other.close()
        except rootline.Unavailable:
            ctypes.CDLL(None)._exit(7)
    in_the_hub(stop)
    """
    assert (run(START + dedent(text), proxy.url, tree.name), tree.describe().nodes) == ((7, ""), 3)


def test_a_child_runs_nothing_of_its_parents_writer(tree: Tree, proxy: Proxy) -> None:
    text = """
    with tree.writer(linger=0.5) as parents:
        parents.durable(parents.append(None)).add_done_callback(lambda _: os.write(2, b"handed over"))
        if not (child := os.fork()):
            time.sleep(2), hand_over(), os._exit(0)
        assert os.waitpid(child, 0)[1] == 0
    """
    assert run(START + dedent(text), proxy.url, tree.name) == (0, "handed over")
    assert tree.describe().nodes == 3


WAITING_CALLBACKS = """
w, has_begun = tree.writer(linger=3600), gevent.event.Event()
def judge(saved):
    has_begun.set(), tree.path(saved.result()), time.sleep(0.5)
    os.write(2, b"."), w.append(saved.result())
for _ in range(3):
    (last := w.durable(w.append(None))).add_done_callback(judge)
gevent.spawn(last.result), has_begun.wait()
"""


@pytest.mark.parametrize(
    "ending",
    [
        "ctypes.CDLL(None).exit(0)",
        "gevent.spawn(ctypes.PyDLL(None).exit, 0).join()",
        "in_the_hub(lambda: os._exit(0))",
        "in_the_hub(lambda: ctypes.CDLL(None).exit(0))",
        "assert os.waitpid(os.fork() or (time.sleep(2), tree.writer(), os._exit(0)), 0)[1] == 0",
    ],
)
def test_a_callback_that_waits_at_an_ending_or_a_fork_ends_once(
    tree: Tree, proxy: Proxy, ending: str
) -> None:
    assert run(START + WAITING_CALLBACKS + ending, proxy.url, tree.name) == (0, "...")
    assert tree.describe().nodes == 6


@pytest.mark.parametrize("end", ["os._exit", "ctypes.PyDLL(None).exit"])
@pytest.mark.parametrize(
    "watchdog",
    [
        "signal.signal(signal.SIGALRM, lambda *_: end(3)), signal.setitimer(signal.ITIMER_REAL, 0.3)",
        "gevent.signal_handler(signal.SIGALRM, end, 3), signal.setitimer(signal.ITIMER_REAL, 0.3)",
        "gevent.spawn(end, 3)",
    ],
)
def test_the_program_stands_still_once_a_watchdog_ends_it(
    tree: Tree, proxy: Proxy, watchdog: str, end: str
) -> None:
    text = f"""
    is_ending, main = gevent.event.Event(), gevent.getcurrent()
    def end(status):
        is_ending.set(), gevent.get_hub().loop.timer(0.2).start(main.throw, gevent.Timeout())
        {end}(status)
    {watchdog}
    try:
        is_ending.wait()
    finally:
        w.append(None, [("pass", "")])
    """
    program = START + "gevent.spawn(time.sleep, 50)" + WAITING_CALLBACKS + dedent(text)
    assert (run(program, proxy.url, tree.name), tree.describe().nodes) == ((3, "..."), 6)


def test_the_program_goes_on_after_an_exec_that_fails_in_a_greenlet(tree: Tree, proxy: Proxy) -> None:
    text = """
    def replace():
        try:
            os.execv("/absent", ["absent"])
        except FileNotFoundError:
            os.write(2, b"failed")
    gevent.spawn(replace), time.sleep(0.1), w.append(None), os.write(2, b", went on")
    """
    assert run(START + WAITING_CALLBACKS + dedent(text), proxy.url, tree.name) == (0, "...failed, went on")


@pytest.mark.parametrize("handler", ["signal.default_int_handler", "lambda *_: sys.exit(0)"])
def test_an_interrupt_in_a_callback_reaches_the_program(tree: Tree, proxy: Proxy, handler: str) -> None:
    text = f"""
    signal.signal(signal.SIGINT, {handler})
    w = tree.writer(linger=3600)
    w.durable(w.append(None)).add_done_callback(lambda _: signal.raise_signal(signal.SIGINT))
    try:
        w.wait_durable(), time.sleep(30)
    except (KeyboardInterrupt, SystemExit):
        os.write(2, b"was stopped")
    """
    status, said = run(START + dedent(text), proxy.url, tree.name)
    assert (status, "was stopped" in said, "has not returned" in said) == (1, True, False), said


def test_other_greenlets_run_during_each_wait(tree: Tree, proxy: Proxy) -> None:
    def delay(call: Call) -> Answer:
        time.sleep(0.3)
        return call.forward()

    text = """
    w = tree.writer(linger=3600)
    w.wait_durable(w.append(None))
    for wait in (
        lambda: w.wait_durable(w.append(None)),
        lambda: concurrent.futures.wait([w.durable(w.append(None))]),
        lambda: tree.path(w.first_id),
        tree.export().read_all,
        lambda: (w.append(None), w.close()),
    ):
        other = gevent.spawn(int)
        wait()
        assert other.dead
    gevent.wait()
    """
    proxy.rule = delay
    assert run(START + dedent(text), proxy.url, tree.name) == (0, "")


def test_a_query_blocks_where_no_thread_can_start(tree: Tree, proxy: Proxy) -> None:
    text = """
    def refuse(*_):
        raise RuntimeError("can't create new thread at interpreter shutdown")
    rootline.host.thread.start_new_thread = refuse
    other = gevent.spawn(int)
    assert tree.export().read_all().num_rows == 0
    while not other.dead:
        tree.describe()
    """
    assert run(START + dedent(text), proxy.url, tree.name) == (0, "")


def test_a_timeout_ends_its_querys_thread(tree: Tree, proxy: Proxy) -> None:
    text = """
    import socket
    silent = socket.create_server(("127.0.0.1", 0))
    client = rootline.Client(f"http://127.0.0.1:{silent.getsockname()[1]}")
    gevent.with_timeout(0.5, client.trees, timeout_value=None)
    assert rootline.bell.Bell().wait_for(lambda: not rootline.host.threads(), 8)
    """
    assert run(START + dedent(text), proxy.url, tree.name) == (0, "")
