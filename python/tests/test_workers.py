"""Processes end, and say so if nodes are lost, with threads, signals and every kind of worker."""

import os
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path
from textwrap import dedent

import pytest
from proxy import Answer, Call, Proxy
from test_exits import refuse_appends

from rootline import Tree

METHODS = ["fork", "spawn", "forkserver"]
START = """
from os import _exit
import multiprocessing, os, queue, random, signal, sys, threading, time
import rootline
tree = rootline.Client(sys.argv[1], retry_for=20).tree(sys.argv[2])
context = multiprocessing.get_context(sys.argv[3])

def work(_=None):
    global w
    w = tree.writer(linger=3600)
    return [w.append(None) for _ in range(100)]
"""


class Program:
    def __init__(self, file: Path, url: str, tree: Tree) -> None:
        self._file, self._arguments = file, [url, tree.name]

    def run(self, text: str, method: str = "fork") -> tuple[int, str]:
        self._file.write_text(START + dedent(text))
        command = [sys.executable, "-W", "ignore", str(self._file), *self._arguments, method]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True, start_new_session=True) as process:
            try:
                said = process.communicate(timeout=60)[1]
            finally:
                with suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
        return process.returncode, said


@pytest.fixture
def program(tmp_path: Path, tree: Tree, proxy: Proxy) -> Program:
    return Program(tmp_path / "program.py", proxy.url, tree)


@pytest.mark.parametrize("method", METHODS[1:])
def test_a_pool_saves_the_writer_that_a_worker_opens_on_import(
    program: Program, tree: Tree, method: str
) -> None:
    text = """
    if __name__ != "__main__" and multiprocessing.current_process().name != "MainProcess":
        work()
    if __name__ == "__main__":
        context.set_forkserver_preload([])  # Or Python 3.14 imports it in the fork server instead.
        with context.Pool(1) as pool:
            pool.apply(os.getpid)
    """
    assert (program.run(text, method), tree.describe().nodes) == ((0, ""), 100)


@pytest.mark.parametrize("method", METHODS)
@pytest.mark.parametrize("pool", ["context.Pool(1)", "ProcessPoolExecutor(1, context)"])
def test_a_workers_loss_fails_the_program(program: Program, proxy: Proxy, pool: str, method: str) -> None:
    refuse_appends(proxy, 409, "conflict")
    text = f"""
    from concurrent.futures import ProcessPoolExecutor
    if __name__ == "__main__":
        with {pool} as pool:
            list(pool.map(work, [0]))
    """
    status, said = program.run(text, method)
    assert (status, said.count("100 of its nodes"), said.count("may have lost nodes")) == (1, 1, 1), said


@pytest.mark.parametrize(("ending", "status"), [("pass", 1), ("w.close()", 0)])
def test_a_writer_that_sigterm_cannot_save_fails_the_program(
    program: Program, ending: str, status: int
) -> None:
    text = f"""
    def work_on_a_thread():
        thread = threading.Thread(target=work)
        thread.start(), thread.join()
        {ending}
    with context.Pool(1) as pool:
        pool.apply(work_on_a_thread)
        pool.apply_async(time.sleep, [60]), time.sleep(1)
    """
    assert program.run(text)[0] == status


def test_an_exit_that_was_imported_earlier_saves_too(program: Program, tree: Tree) -> None:
    assert (program.run("work(); _exit(0)"), tree.describe().nodes) == ((0, ""), 100)


def test_an_exit_during_a_close_saves_the_nodes(program: Program, tree: Tree, proxy: Proxy) -> None:
    refusals = iter(range(6))
    proxy.rule = lambda call: None if "/nodes" in call.target and next(refusals, 9) < 9 else call.forward()
    text = """
    work()
    signal.signal(signal.SIGALRM, lambda *_: sys.exit(0))
    signal.setitimer(signal.ITIMER_REAL, 0.2)
    w.close()
    """
    assert (program.run(text), tree.describe().nodes) == ((0, ""), 100)


@pytest.mark.parametrize("method", METHODS)
@pytest.mark.parametrize("ending", ["pass", "os._exit(0)", "signal.raise_signal(signal.SIGTERM)"])
def test_the_last_hand_overs_reach_their_queue(program: Program, method: str, ending: str) -> None:
    text = f"""
    def hand_over(states):
        states.put("the queue is in use")
        for node in work():
            w.durable(node).add_done_callback(lambda saved: states.put((saved.result(), bytes(5000))))
        {ending}
    if __name__ == "__main__":
        states = context.Queue()
        context.Process(target=hand_over, args=[states]).start()
        assert len({{states.get(timeout=20) for _ in range(101)}}) == 101
    """
    assert program.run(text, method) == (0, "")


def test_a_worker_ends_though_its_main_thread_misses_the_signal(program: Program, tree: Tree) -> None:
    text = """
    def sleep_through_sigterm():
        work()
        threading.Timer(0.5, lambda: signal.pthread_kill(threading.get_ident(), signal.SIGTERM)).start()
        context.Semaphore(0).acquire()
    worker = context.Process(target=sleep_through_sigterm)
    worker.start(), worker.join()
    """
    assert (program.run(text), tree.describe().nodes) == ((0, ""), 100)


def test_a_sigterm_for_a_workers_child_spares_the_worker(program: Program) -> None:
    text = """
    def end_children():
        work()
        for _ in range(20):
            if not (child := os.fork()):
                time.sleep(60)
            os.kill(child, signal.SIGTERM), os.waitpid(child, 0)
        time.sleep(1.5)
    worker = context.Process(target=end_children)
    worker.start(), worker.join()
    sys.exit(worker.exitcode)
    """
    assert program.run(text) == (0, "")


def test_a_process_ends_while_its_threads_append(program: Program, proxy: Proxy) -> None:
    def slowly(call: Call) -> Answer:
        time.sleep(0.2)
        return call.forward()

    proxy.rule = slowly
    text = """
    def simulate():
        while True:
            time.sleep(random.uniform(0, 0.3)), w.append(None)
    work()
    for _ in range(64):
        threading.Thread(target=simulate, daemon=True).start()
    time.sleep(0.5)
    """
    assert program.run(text) == (0, "")


def test_a_writers_threads_import_nothing_that_a_fork_could_inherit_half_done(program: Program) -> None:
    text = """
    imported = set(sys.modules)
    work(), w.close()
    assert not [name for name in sys.modules.keys() - imported if name.startswith(("pandas", "pyarrow"))]
    """
    assert program.run(text) == (0, "")


def test_a_thread_that_outlives_the_main_one_can_ask_everything(program: Program) -> None:
    text = """
    def ask():
        threading.main_thread().join()
        assert tree.diff(ids[0], ids[1]).a.num_rows == 1 and tree.export().read_all().num_rows == 100
    ids = work()
    w.close()
    threading.Thread(target=ask).start()
    """
    assert program.run(text) == (0, "")


def test_a_worker_saves_and_ends_wherever_sigterm_meets_its_exit(program: Program, tree: Tree) -> None:
    text = f"""
    sys.path.append({str(Path(__file__).parent)!r})
    from test_interrupts import interrupted
    def end(at):
        work()
        interrupted(lambda: os._exit(0), at, lambda: signal.raise_signal(signal.SIGTERM))
    for start in range(1, 2400, 200):
        workers = [context.Process(target=end, args=[at]) for at in range(start, start + 200, 25)]
        [worker.start() for worker in workers], [worker.join() for worker in workers]
    """
    assert (program.run(text), tree.describe().nodes) == ((0, ""), 96 * 100)


def test_a_child_leaves_its_parents_with_block_with_its_own_status(program: Program, tree: Tree) -> None:
    text = """
    with tree.writer(linger=3600) as w:
        w.append(None)
        for status in (0, 3):
            if not os.fork():
                sys.exit(status)
            assert os.waitstatus_to_exitcode(os.wait()[1]) == status
    """
    assert (program.run(text), tree.describe().nodes) == ((0, ""), 1)
