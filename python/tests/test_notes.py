"""A worker's loss fails its own program, and nothing else does, whenever the client is imported."""

import subprocess
import sys
from pathlib import Path
from textwrap import dedent

import pytest
from proxy import Proxy
from test_exits import refuse_appends

from rootline import Tree

START = """
import multiprocessing, os, sys
def work():
    global w
    import rootline
    w = rootline.Client(sys.argv[1]).tree(sys.argv[2]).writer(linger=3600)
    w.append(None)
def work_in_a_pool():
    with multiprocessing.get_context("fork").Pool(1) as pool:
        pool.apply(work)
"""


def has_failed(text: str, url: str, tree: Tree) -> bool:
    """By the client's verdict, and not by an exception."""
    command = [sys.executable, "-c", START + dedent(text), url, tree.name]
    ended = subprocess.run(command, capture_output=True, text=True, timeout=120)
    if "Traceback" in ended.stderr:
        pytest.fail(ended.stderr)
    return ended.returncode != 0


@pytest.mark.parametrize(
    "leave",
    [
        "(lambda end: lambda: end(0))(os._exit)",
        "lambda end=os._exit: end(0)",
        "lambda *, end=os._exit: end(0)",
    ],
)
def test_an_exit_that_a_function_took_before_the_import_saves(tree: Tree, proxy: Proxy, leave: str) -> None:
    assert not has_failed(f"leave = {leave}; work(), leave()", proxy.url, tree)
    assert tree.describe().nodes == 1


@pytest.mark.parametrize(
    "text",
    [
        "os._exit(work() or 0)",
        "os.execv(sys.executable, work() or ['python', '-c', ''])",
        "os.execve(sys.executable, work() or ['python', '-c', ''], env={})",
        "import functools; leave = [functools.partial(os._exit, status=0)]; work(), leave[0]()",
        "Ends = type('Ends', (), {'now': os._exit}); work(), Ends().now(0)",
        "end = os._exit; os._exit = lambda status: end(status); os._exit(work() or 0)",
    ],
)
def test_an_exit_that_was_looked_up_before_the_import_saves(tree: Tree, proxy: Proxy, text: str) -> None:
    assert (has_failed(text, proxy.url, tree), tree.describe().nodes) == (False, 1)
    refuse_appends(proxy, 409, "conflict")
    assert has_failed(text, proxy.url, tree)


def test_an_exit_hook_that_first_imports_the_client_saves(tree: Tree, proxy: Proxy) -> None:
    if sys.version_info[:2] == (3, 12):
        pytest.skip("it starts no thread in an exit hook")
    text = "import atexit; atexit.register(work)"
    assert (has_failed(text, proxy.url, tree), tree.describe().nodes) == (False, 1)
    refuse_appends(proxy, 409, "conflict")
    assert has_failed(text, proxy.url, tree)


WITHOUT_CTYPES = "sys.modules['_ctypes'] = None; "


def test_a_writer_saves_in_a_python_without_ctypes(tree: Tree, proxy: Proxy) -> None:
    assert not has_failed(WITHOUT_CTYPES + "work(), os._exit(0)", proxy.url, tree)
    assert tree.describe().nodes == 1


def test_an_exit_that_was_imported_earlier_saves_in_a_python_without_ctypes(tree: Tree, proxy: Proxy) -> None:
    assert not has_failed(WITHOUT_CTYPES + "from os import _exit; work(), _exit(0)", proxy.url, tree)
    assert tree.describe().nodes == 1


@pytest.mark.parametrize(
    "leave",
    [
        "(lambda end: lambda: end(0))(os._exit)",
        "lambda end=os._exit: end(0)",
        "lambda *, end=os._exit: end(0)",
        "lambda end=os.execv: end(sys.executable, ['python', '-c', ''])",
    ],
)
def test_an_exit_that_a_function_took_earlier_saves_in_a_python_without_ctypes(
    tree: Tree, proxy: Proxy, leave: str
) -> None:
    assert not has_failed(f"{WITHOUT_CTYPES}leave = {leave}; work(), leave()", proxy.url, tree)
    assert tree.describe().nodes == 1


@pytest.mark.parametrize(
    "text",
    [
        "os._exit(work() or 0)",
        "from os import _exit as leave; leave(work() or 0)",
        "(lambda: os.execv(sys.executable, work() or ['python', '-c', '']))()",
    ],
)
def test_an_exit_around_the_import_saves_in_a_python_without_ctypes(
    tree: Tree, proxy: Proxy, text: str
) -> None:
    assert (has_failed(WITHOUT_CTYPES + text, proxy.url, tree), tree.describe().nodes) == (False, 1)
    refuse_appends(proxy, 409, "conflict")
    assert has_failed(WITHOUT_CTYPES + text, proxy.url, tree)


def test_no_other_program_is_profiled_in_a_python_without_ctypes(tree: Tree, proxy: Proxy) -> None:
    text = WITHOUT_CTYPES + "os.getpid() or os._exit(1); work(); os._exit(sys.getprofile() is not None)"
    assert not has_failed(text, proxy.url, tree)


def test_sets_and_dicts_still_find_the_functions_that_end_a_process(tree: Tree, proxy: Proxy) -> None:
    text = """
    ends = [os._exit, print, os.execv, os.execve]
    in_set, in_dict = set(ends), {end: at for at, end in enumerate(ends)}
    hashes, frozen = list(map(hash, ends)), frozenset(ends)
    import posix, rootline
    assert list(map(hash, [os._exit, print, os.execv, os.execve])) == hashes
    assert all(end in frozen for end in ends) and os._exit.__self__ is posix
    assert all(end in in_set for end in ends) and list(in_dict) == ends
    assert [in_dict[end] for end in ends] == [0, 1, 2, 3]
    """
    assert not has_failed(text, proxy.url, tree)


def test_the_functions_that_end_a_process_are_otherwise_as_they_were(tree: Tree, proxy: Proxy) -> None:
    text = """
    import gc, inspect, pickle, weakref
    ends = [os._exit, os.execv, os.execve]
    look = lambda f: (repr(f), inspect.signature(f), f.__doc__, pickle.dumps(f), f in os.supports_fd)
    looks = lambda: list(map(look, ends))
    before, reference = looks(), weakref.ref(os._exit)
    import rootline
    gc.collect()
    assert looks() == before and reference() is os._exit
    for _ in range(1000):
        try:
            os.execv("/", ["/"])
        except PermissionError:
            pass
    worker = multiprocessing.get_context("spawn").Process(target=os._exit, args=[7])
    worker.start(), worker.join()
    assert worker.exitcode == 7
    """
    assert not has_failed(text, proxy.url, tree)


POOLS = {
    "executor": "with Executor(1, context) as pool: assert list(pool.map(eval, [task] * 2)) == [7, 7]",
    "initializer": "with Executor(1, context, eval, [task]) as pool: assert pool.submit(int).result() == 0",
    "pool": "with context.Pool(2) as pool: assert pool.map(eval, [task] * 4) == [7] * 4",
    "pools-initializer": "with context.Pool(1, eval, [task]) as pool: assert pool.apply(int) == 0",
    "nested": "with Executor(1, context) as pool: pool.submit(exec, pool_of_task, {}).result()",
}


@pytest.mark.parametrize("is_lost", [False, True])
@pytest.mark.parametrize("method", ["fork", "spawn", "forkserver"])
@pytest.mark.parametrize("pool", POOLS)
def test_a_workers_loss_fails_a_program_that_never_imports_the_client(
    tree: Tree, proxy: Proxy, pool: str, method: str, is_lost: bool
) -> None:
    if is_lost:
        refuse_appends(proxy, 409, "conflict")
    work = START + "work(); setattr(sys, f'writer_{id(w)}', w)"
    task = f"exec({work!r}, {{}}) or 7"
    start = "from concurrent.futures import ProcessPoolExecutor as Executor"
    pool_of_task = f"{start}\nwith Executor(1) as pool: pool.submit(eval, {task!r}).result()"
    text = f"""
    {start}
    context, task, pool_of_task = multiprocessing.get_context({method!r}), {task!r}, {pool_of_task!r}
    {POOLS[pool]}
    assert "rootline" not in sys.modules
    """
    assert has_failed(text, proxy.url, tree) == is_lost
    assert (tree.describe().nodes == 0) == is_lost


def test_a_workers_loss_fails_a_program_that_has_changed_its_temporary_folder(
    tree: Tree, proxy: Proxy, tmp_path: Path
) -> None:
    refuse_appends(proxy, 409, "conflict")
    text = f"""
    import rootline
    os.environ["TMPDIR"] = {str(tmp_path)!r}
    worker = multiprocessing.get_context("spawn").Process(target=exec, args=[{START + "work()"!r}, {{}}])
    worker.start(), worker.join()
    """
    assert has_failed(text, proxy.url, tree)


def test_a_workers_loss_fails_its_own_program_among_two_with_one_authkey(tree: Tree, proxy: Proxy) -> None:
    refuse_appends(proxy, 409, "conflict")
    start = f"import multiprocessing as m, rootline; m.current_process().authkey = b'{tree.name}'"
    text = f"""
    {start}
    import subprocess
    work_in_a_pool()
    subprocess.run([sys.executable, "-c", {start!r}], check=True)
    """
    assert has_failed(text, proxy.url, tree)


@pytest.mark.parametrize("text", ["import rootline; work_in_a_pool()", "work_in_a_pool(); import rootline"])
def test_a_workers_loss_fails_a_program_whose_temporary_folder_takes_no_file(
    tree: Tree, proxy: Proxy, text: str
) -> None:
    """Permissions would not stop the superuser."""
    refuse_appends(proxy, 409, "conflict")
    assert has_failed(f"os.environ['TMPDIR'] = '/proc'; {text}", proxy.url, tree)


@pytest.mark.parametrize("is_lost", [False, True])
def test_a_grandchilds_unsaved_nodes_are_lost_only_once_it_has_ended(
    tree: Tree, proxy: Proxy, is_lost: bool
) -> None:
    text = f"""
    import atexit, threading
    context = multiprocessing.get_context("fork")
    has_appended, is_ready, has_looked = (context.Semaphore(0) for _ in range(3))
    atexit.register(has_looked.release)
    import rootline
    def work_on_a_thread():
        thread = threading.Thread(target=work)
        thread.start(), thread.join()
        has_appended.release(), has_looked.acquire(timeout=20)
    def start_a_grandchild():
        grandchild = context.Process(target=work_on_a_thread)
        grandchild.start(), has_appended.acquire()
        if {is_lost}:
            grandchild.terminate()
            os.waitid(os.P_PID, grandchild.pid, os.WEXITED | os.WNOWAIT)
        is_ready.release()
    context.Process(target=start_a_grandchild).start()
    is_ready.acquire()
    """
    assert (has_failed(text, proxy.url, tree), tree.describe().nodes) == (is_lost, int(not is_lost))
