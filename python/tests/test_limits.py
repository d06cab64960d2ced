"""What docs/reference/limits.md says that the client cannot change.

A test that breaks raises another error.
"""

import subprocess
import sys
from pathlib import Path

import pyarrow.parquet as pq
import pytest
from proxy import Proxy
from test_exits import refuse_appends
from test_notes import has_failed

from rootline import Client, Tree

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a limit of another program")

TIMES = [2**62 + 1, None]


def test_a_plain_workers_loss_fails_a_program_that_never_imports_the_client(tree: Tree, proxy: Proxy) -> None:
    refuse_appends(proxy, 409, "conflict")
    assert has_failed("multiprocessing.get_context('fork').Process(target=work).start()", proxy.url, tree)


def test_a_lone_parent_column_keeps_its_ids_in_pandas(client: Client) -> None:
    # Ids begin at a random place, and only those past 2^53 are rounded.
    trees = (client.create_tree(f"lone-parent-{number}") for number in range(100))
    writers = ((tree, tree.writer()) for tree in trees)
    tree, w = next((tree, w) for tree, w in writers if w.first_id > 2**54)
    with w:
        leaf = w.append(w.append(w.append(None)))
    assert list(map(int, tree.paths([leaf])["parent"].to_pandas().dropna())) == [leaf - 2, leaf - 1]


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
