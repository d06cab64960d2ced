"""Open bugs, which the README lists. A script that breaks raises another error than the expected one."""

import duckdb
import pytest
from proxy import Proxy
from test_exits import refuse_appends
from test_notes import has_failed

from rootline import Client, Tree

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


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


def test_an_unnested_decimal_time_stays_exact_from_duckdb_to_pandas(tree: Tree) -> None:
    with tree.writer() as w:
        leaf = w.append(None, [("log", "", 2**62 + 1), ("log", "")])
    events = duckdb.from_arrow(tree.path(leaf)).select("unnest(events, recursive := true)")
    assert int(events.df()["time"][0]) == 2**62 + 1
