"""A program that has saved its nodes or given them up ends with 0, and any other with 1."""

import gc
import subprocess
import sys
import threading
import weakref
from collections.abc import Callable
from concurrent.futures import wait
from contextlib import suppress
from typing import Any

import pyarrow as pa
import pytest
from proxy import Proxy, refusal
from test_exits import refuse_appends
from test_interrupts import interrupt, without_hanging
from test_workers import Program, program  # noqa: F401

import rootline
from rootline import Client, Tree, host
from rootline.batch import Batch
from rootline.bell import Bell
from rootline.keys import RecentKeys

# ruff: noqa: F811


def eventually(is_met: Callable[[], object]) -> bool:
    gc.collect()
    return Bell().wait_for(lambda: gc.collect() >= 0 and is_met(), 60)


def impatient_writer(tree: Tree, proxy: Proxy, **options: Any) -> rootline.Writer:
    """Its appends meet an outage."""
    w = Client(proxy.url, retry_for=1).tree(tree.name).writer(**options)
    refuse_appends(proxy, 503, "unavailable")
    return w


def test_a_kept_error_keeps_no_later_batch(tree: Tree, proxy: Proxy) -> None:
    def batches() -> int:
        return sum(type(each) is Batch and each.first_id in ids for each in gc.get_objects())

    w = impatient_writer(tree, proxy, batch_bytes=1, in_flight=1)
    ids = range(w.first_id, w.first_id + 100)
    with pytest.raises(rootline.Unavailable) as kept:
        [w.append(None) for _ in range(3)]
    proxy.rule = lambda call: call.forward()
    for _ in range(10):
        w.wait_durable(timeout=60)
        w.append(None)
    w.wait_durable(timeout=60)
    w.close()
    gc.collect()
    assert batches() <= 4, kept


LAST_WORDS = {
    "destructor": """
class Run:
    def __init__(self):
        self.w = tree.writer()
        self.node = self.w.append(None)
    def __del__(self):
        self.w.durable(self.w.append(self.node, [("pass", "")], key="last")).result()
run = Run()
""",
    "parent by key": """
with tree.writer() as first:
    first.append(None, key="first")
class Run:
    w = tree.writer()
    def __del__(self):
        self.w.append("first", [("pass", "")])
run = Run()
""",
    "first call of all": """
class Run:
    def __del__(self):
        with tree.writer() as w:
            w.append(None, key="first")
        with tree.writer() as w:
            w.durable(w.append("first", [("pass", {"at": 1})])).result()
run = Run()
""",
    "generator": """
def steps():
    with tree.writer() as w:
        node = w.append(None, key="first")
        try:
            yield
        finally:
            w.append("first", [("pass", "")])
run = steps()
next(run)
""",
}


@pytest.mark.parametrize("is_refused", [False, True])
@pytest.mark.parametrize("text", LAST_WORDS.values(), ids=LAST_WORDS.keys())
def test_a_node_that_is_appended_while_python_shuts_down_is_saved_or_fails_the_program(
    tree: Tree, proxy: Proxy, text: str, is_refused: bool
) -> None:
    proxy.rule = lambda call: (
        refusal(409, "conflict") if is_refused and b"pass" in call.body else call.forward()
    )
    start = f"import rootline; tree = rootline.Client({proxy.url!r}).tree({tree.name!r})"
    ended = subprocess.run([sys.executable, "-c", start + text], capture_output=True, text=True, timeout=120)
    assert (ended.returncode, tree.describe().nodes) == ((1, 1) if is_refused else (0, 2)), ended.stderr
    assert ("may not be saved: refused" in ended.stderr) if is_refused else not ended.stderr


@pytest.mark.parametrize(
    "read",
    [
        "tree.export().read_all()",
        "tree.export().read_pandas()",
        "tree.path(leaf).to_pandas()",
        "pandas.concat(batch.to_pandas() for batch in tree.path(leaf).to_batches())",
        "tree.search().to_pandas()",
    ],
)
def test_a_destructor_at_shutdown_gets_its_answer(tree: Tree, proxy: Proxy, read: str) -> None:
    text = f"""
import pandas, rootline
tree = rootline.Client({proxy.url!r}).tree({tree.name!r})
with tree.writer() as w:
    leaf = w.append(w.append(None, [("log", "boot")]), [("log", "end")])
{read}  # Nothing new can be imported later.
class Run:
    def __del__(self):
        print(len({read}), flush=True)
run = Run()
"""
    ended = subprocess.run([sys.executable, "-c", text], capture_output=True, text=True, timeout=120)
    assert (ended.returncode, ended.stdout, ended.stderr) == (0, "2\n", "")


def test_a_refused_writer_is_freed(tree: Tree) -> None:
    def job() -> None:
        with tree.writer() as w:
            writers.add(w)
            w.append(w.first_id - 1)

    writers, before = weakref.WeakSet[rootline.Writer](), set(host.threads())
    with suppress(rootline.FinalError):
        job()
    threads = {thread for thread in set(host.threads()) - before if thread.name == "rootline-keeper"}
    assert eventually(lambda: not writers and not threads & set(host.threads()))


def test_futures_end_when_close_gives_up_and_a_missed_hand_over_is_not_forgotten(
    tree: Tree, proxy: Proxy
) -> None:
    w, has_run = impatient_writer(tree, proxy), threading.Event()
    future = w.durable(w.append(None))
    future.add_done_callback(lambda saved: saved.result())
    future.add_done_callback(lambda _: has_run.set())
    with pytest.raises(rootline.Unavailable):
        w.close()
    assert wait([future], 30).done
    assert has_run.wait(30)
    assert isinstance(future.exception(), rootline.Unavailable)
    proxy.rule = lambda call: call.forward()
    w.wait_durable(timeout=60)
    with pytest.raises(rootline.CallbackFailed):
        w.close()
    w.abandon()


def test_close_gives_up_on_a_node_that_a_callback_waits_for(program: Program, tree: Tree) -> None:
    text = """
    import rootline.streams
    def append_in_an_outage(_):
        time.sleep(0.5)
        rootline.streams.Stream.append = lambda *_: time.sleep(3600)
        w._outbox._stream.transport.retry_for = 1
        w.durable(w.append(None)).exception()
    w = tree.writer(linger=3600)
    w.durable(w.append(None)).add_done_callback(append_in_an_outage)
    try:
        w.close()
    except rootline.Unavailable:
        sys.exit(w.abandon() or 7)
    """
    assert (program.run(text)[0], tree.describe().nodes) == (7, 1)


def test_an_interrupted_append_leaves_no_unknown_key(tree: Tree, monkeypatch: pytest.MonkeyPatch) -> None:
    with tree.writer(linger=3600) as w:
        with monkeypatch.context() as patch, suppress(BaseException):
            patch.setattr(RecentKeys, "add", lambda *_: interrupt())
            w.append(None, key="root")
        leaf = w.append("root")
    assert tree.path(leaf).num_rows == 2


def test_waiting_for_a_batch_again_wakes_nobody(tree: Tree, proxy: Proxy) -> None:
    rings, may_answer = list[threading.Thread](), threading.Event()

    def wait_often() -> None:
        futures = [w.durable(w.append(None)) for _ in range(50)]
        for future in futures:
            with suppress(TimeoutError):
                future.result(0)
        assert rings.count(threading.current_thread()) <= 4

    def ring() -> None:
        rings.append(threading.current_thread())
        Bell.ring(w._outbox._senders.bell)

    with Client(proxy.url).tree(tree.name).writer(in_flight=1, linger=3600) as w:
        proxy.rule = lambda call: call.forward() if may_answer.wait(60) else None
        vars(w._outbox._senders.bell)["ring"] = ring
        try:
            without_hanging(wait_often)
        finally:
            may_answer.set()


def test_a_path_takes_any_added_column_into_pandas(tree: Tree) -> None:
    with tree.writer() as w:
        leaf = w.append(None)
    path = tree.path(leaf).append_column("time", pa.array([0.5])).append_column("parent", pa.array(["run"]))
    assert path.to_pandas()[["time", "parent"]].to_numpy().tolist() == [[0.5, "run"]]


@pytest.mark.parametrize("block", ["w", "contextlib.nullcontext()"])
@pytest.mark.parametrize("waiting", ["future.result()", "asyncio.run(saved(future))"])
@pytest.mark.parametrize(("ending", "status"), [("pass", 1), ("w.abandon()", 0)])
def test_a_refusal_that_a_future_raised_fails_the_program_unless_it_abandons_the_writer(
    program: Program, proxy: Proxy, waiting: str, block: str, ending: str, status: int
) -> None:
    refuse_appends(proxy, 409, "conflict")
    text = f"""
    import asyncio, contextlib
    async def saved(future):
        await future
    ids = work()
    with contextlib.suppress(rootline.Conflict), {block}:
        future = w.durable(ids[0])
        {waiting}
    {ending}
    """
    ended, said = program.run(text)
    assert (ended, bool(said)) == (status, bool(status)), said


def test_a_refusal_that_only_a_callback_saw_fails_the_program(program: Program, proxy: Proxy) -> None:
    refuse_appends(proxy, 409, "conflict")
    text = """
    ids = work()
    future = w.durable(ids[0])
    future.exception()
    future.add_done_callback(lambda saved: saved.result())
    """
    assert program.run(text)[0] == 1


@pytest.mark.parametrize(("before", "status"), [("pass", 1), ("w.close()", 1), ("w.abandon()", 0)])
def test_an_error_in_an_exit_hook_tells_nobody(
    program: Program, proxy: Proxy, before: str, status: int
) -> None:
    refuse_appends(proxy, 409, "conflict")
    text = f"""
    import atexit, contextlib
    work()
    atexit.register(w.close)
    with contextlib.suppress(rootline.Conflict):
        {before}
    """
    assert program.run(text)[0] == status


@pytest.mark.parametrize(
    "closer",
    [
        "Recorder()",
        "weakref.finalize(set(), w.close)",
        "next(steps())",
        "Log()",
        "ThreadPoolExecutor().submit(w.close)",
    ],
)
def test_an_error_that_nobody_sees_excuses_nothing(program: Program, proxy: Proxy, closer: str) -> None:
    refuse_appends(proxy, 409, "conflict")
    text = f"""
    import io, weakref
    from concurrent.futures import ThreadPoolExecutor
    class Log(io.TextIOBase):
        def close(self):
            w.close()
    class Recorder:
        def __del__(self):
            w.close()
    def steps():
        with w:
            yield
    work()
    {closer}
    """
    status, said = program.run(text)
    assert (status, "may not be saved" in said) == (1, True)


@pytest.mark.parametrize("target", ["w", "tree.writer(linger=3600)"])
def test_what_a_callback_appends_at_exit_goes_in_one_batch(
    program: Program, tree: Tree, proxy: Proxy, target: str
) -> None:
    text = f"""
    ids = work()
    target = {target}
    w.durable(ids[0]).add_done_callback(lambda saved: [target.append(None) for _ in range(400)])
    """
    assert (program.run(text), tree.describe().nodes) == ((0, ""), 500)
    assert len({call.body for call in proxy.calls if call.target.endswith("/nodes")}) <= 3


def test_a_chain_of_callbacks_at_exit_does_not_recurse(program: Program, tree: Tree) -> None:
    text = """
    import traceback
    depths = []
    def extend(_):
        depths.append(len(traceback.extract_stack()))
        assert depths[-1] == depths[0]
        if len(depths) < 4:
            w.durable(w.append(None)).add_done_callback(extend)
    w = tree.writer(linger=3600)
    w.durable(w.append(None)).add_done_callback(extend)
    """
    assert (program.run(text), tree.describe().nodes) == ((0, ""), 4)


def test_a_pool_whose_threads_have_saved_everything_ends_with_0(program: Program) -> None:
    text = """
    def work_on_a_thread():
        thread = threading.Thread(target=lambda: (work(), w.wait_durable()))
        thread.start(), thread.join()
    with context.Pool(1) as pool:
        pool.apply(work_on_a_thread)
    """
    assert program.run(text) == (0, "")


def test_a_program_that_fails_for_a_loss_leaves_no_manager(program: Program, proxy: Proxy) -> None:
    refuse_appends(proxy, 409, "conflict")
    text = """
    manager = context.Manager()
    context.Process(target=time.sleep, args=[3600], daemon=True).start()
    work()
    """
    assert program.run(text)[0] == 1


HAND_OVER = """
    states, has_begun = context.Queue(), context.RawValue("b")
    def hand_over():
        for node in work():
            w.durable(node).add_done_callback(lambda saved: states.put((saved.result(), bytes(5000))))
"""


def test_a_stopped_worker_may_leave_hand_overs_that_nobody_reads(program: Program, tree: Tree) -> None:
    text = """
    with context.Pool(1) as pool:
        pool.apply(hand_over)
    """
    assert (program.run(HAND_OVER + text), tree.describe().nodes) == ((0, ""), 100)


def test_a_queue_that_is_not_to_be_joined_is_not_waited_for(program: Program) -> None:
    text = """
    worker = context.Process(target=lambda: (states.cancel_join_thread(), hand_over(), os._exit(0)))
    worker.start(), worker.join()
    """
    assert program.run(HAND_OVER + text) == (0, "")


def test_hand_overs_survive_an_exec_and_queues_survive_one_that_fails(program: Program) -> None:
    text = """
    def replace():
        hand_over()
        try:
            os.execv("/", ["/"])
        except OSError:
            hand_over()
        os.execlp("true", "true")
    context.Process(target=replace).start()
    assert len({states.get(timeout=20) for _ in range(200)}) == 200
    """
    assert program.run(HAND_OVER + text) == (0, "")


def test_a_callback_gets_a_lock_that_sigterm_finds_held(program: Program) -> None:
    text = """
    lock, handed_over = threading.Lock(), context.RawValue("b")
    def hand_over(_):
        with lock:
            handed_over.value = 1
    def search():
        ids = work()
        w.durable(ids[0]).add_done_callback(hand_over)
        with lock:
            signal.raise_signal(signal.SIGTERM)
        time.sleep(3600)
    worker = context.Process(target=search)
    worker.start(), worker.join()
    assert handed_over.value
    """
    assert program.run(text) == (0, "")


def test_a_plain_fork_leaves_a_workers_loss_to_the_program(program: Program, proxy: Proxy) -> None:
    refuse_appends(proxy, 409, "conflict")
    text = """
    with context.Pool(1) as pool:
        pool.apply(work)
    print("command:", os.spawnlp(os.P_WAIT, "true", "true"), file=sys.stderr)
    """
    status, said = program.run(text)
    assert (status, "command: 0" in said) == (1, True), said


@pytest.mark.parametrize(
    "search",
    [
        "work(); asyncio.run(handle(signal.SIGTERM))",
        "asyncio.run(handle(signal.SIGTERM, work))",
        "work(); signal.signal(signal.SIGTERM, signal.SIG_DFL)",
        "work(); asyncio.run(handle(signal.SIGINT))",
    ],
)
@pytest.mark.parametrize("thread", ["threading.main_thread()", "threading.current_thread()"])
def test_sigterm_saves_after_the_program_has_put_the_default_back(
    program: Program, tree: Tree, search: str, thread: str
) -> None:
    text = f"""
    import asyncio
    async def handle(number, then=int):
        asyncio.get_running_loop().add_signal_handler(number, int)
        then()
    def search():
        {search}
        threading.Timer(0.2, lambda: signal.pthread_kill({thread}.ident, signal.SIGTERM)).start()
        context.Semaphore(0).acquire()
    worker = context.Process(target=search)
    worker.start(), worker.join()
    """
    assert (program.run(text), tree.describe().nodes) == ((0, ""), 100)


def test_a_handler_that_puts_the_default_back_keeps_its_signal(program: Program, tree: Tree) -> None:
    text = """
    def search():
        work()
        signal.signal(signal.SIGTERM, lambda *_: signal.signal(signal.SIGTERM, signal.SIG_DFL))
        signal.raise_signal(signal.SIGTERM)
        time.sleep(2)
    worker = context.Process(target=search)
    worker.start(), worker.join()
    sys.exit(worker.exitcode)
    """
    assert (program.run(text), tree.describe().nodes) == ((0, ""), 100)


@pytest.mark.parametrize(
    ("ending", "status"),
    [
        ("w.abandon()", 0),
        ("w._outbox._stream.transport.retry_for = 60", 1),
        ("w.wait_durable(timeout=60)", 1),
        ("w.wait_durable(w.first_id, timeout=60); del w", 1),
    ],
)
def test_a_missed_hand_over_fails_a_program_whose_node_is_saved_after_all(
    program: Program, ending: str, status: int
) -> None:
    text = f"""
    from rootline.streams import Stream
    is_back, has_run, append = threading.Event(), threading.Event(), Stream.append
    Stream.append = lambda *call: is_back.wait() and append(*call)
    ids = work()
    future = w.durable(ids[0])
    future.add_done_callback(lambda saved: saved.result())
    future.add_done_callback(lambda _: has_run.set())
    w._outbox._stream.transport.retry_for = 1
    try:
        w.close()
    except rootline.Unavailable:
        has_run.wait(), is_back.set()
    {ending}
    """
    ended = program.run(text)
    assert (ended[0], "a callback of a writer" in ended[1]) == (status, status == 1), ended


@pytest.mark.parametrize(
    "step",
    ["w.durable(append()).add_done_callback(step)", "[w.wait_durable(append()) for _ in iter(int, 1)]"],
)
@pytest.mark.parametrize(("ending", "status"), [("pass", 1), ("os.kill(os.getpid(), 15); time.sleep(99)", 0)])
def test_callbacks_that_append_without_end_let_their_process_end(
    program: Program, tree: Tree, step: str, ending: str, status: int
) -> None:
    text = f"""
    appended = context.RawValue("i")
    def append():
        node = w.append(None)
        appended.value += 1
        return node
    def step(_):
        {step}
    def search():
        global w
        w = rootline.Client(sys.argv[1], retry_for=5).tree(tree.name).writer(linger=0.5)
        w.durable(append()).add_done_callback(step)
        {ending}
    worker = context.Process(target=search)
    worker.start(), worker.join()
    print("appended", appended.value, file=sys.stderr, end=".")
    """
    ended, said = program.run(text)
    assert (ended, f"appended {tree.describe().nodes}." in said) == (status, True), said


def test_a_worker_that_a_callback_forked_may_handle_a_refusal(program: Program) -> None:
    text = """
    def explore():
        try:
            with tree.writer() as w:
                w.append(w.first_id - 1)
        except rootline.FinalError:
            w.abandon()
    worker = context.Process(target=explore)
    ids = work()
    w.durable(ids[0]).add_done_callback(lambda _: worker.start())
    w.close(), worker.join()
    """
    assert program.run(text) == (0, "")
