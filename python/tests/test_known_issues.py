"""Open bugs, which the README lists. A script that breaks raises another error than the expected one."""

import subprocess
import sys
from pathlib import Path
from textwrap import dedent

import pyarrow.parquet as pq
import pytest
from proxy import Proxy
from test_exits import refuse_appends

from rootline import Tree

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")

TIMES = [2**62 + 1, None]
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


def test_an_exit_that_a_closure_took_before_the_import_saves_or_fails(tree: Tree, proxy: Proxy) -> None:
    text = """
    leave = (lambda end: lambda: end(0))(os._exit)
    work(), leave()
    """
    assert has_failed(text, proxy.url, tree) or tree.describe().nodes == 1


def test_a_workers_loss_fails_a_program_that_never_imports_the_client(tree: Tree, proxy: Proxy) -> None:
    refuse_appends(proxy, 409, "conflict")
    assert has_failed("work_in_a_pool()", proxy.url, tree)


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
    subprocess.run([sys.executable, "-c", {start!r}])
    """
    assert has_failed(text, proxy.url, tree)


@pytest.fixture
def leaf(tree: Tree) -> int:
    with tree.writer() as w:
        return w.append(None, [("log", "", time) for time in TIMES])


def test_a_lone_events_column_keeps_its_times_in_pandas(tree: Tree, leaf: int) -> None:
    assert int(tree.path(leaf)["events"].to_pandas()[0][0]["time"]) == TIMES[0]


def test_a_tables_file_keeps_its_times_in_pandas_without_the_client(
    tree: Tree, leaf: int, tmp_path: Path
) -> None:
    pq.write_table(tree.path(leaf), tmp_path / "path.parquet")
    read = "import pandas; print(int(pandas.read_parquet('path.parquet')['events'][0][0]['time']))"
    assert int(subprocess.check_output([sys.executable, "-c", read], cwd=tmp_path)) == TIMES[0]
