"""The web page keeps up with a cluster that grows, stalls, dies and comes back."""

import os
import re
import signal
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import pytest
from browsing import Visit, row
from cluster import Cluster, append_chain, cluster_up, lone_node, program
from playwright.sync_api import Page, Route, expect

import rootline


def append(tree: rootline.Tree, *events: rootline.EventLike, key: str | None = None) -> int:
    with tree.writer() as w:
        return w.append(None, events, key=key)


def test_asking_again_gets_a_new_answer(visit: Visit, tree: rootline.Tree) -> None:
    append(tree, ("crash", "first"))
    page = visit(f"{tree.name}?kinds=crash")
    expect(page.locator(".results footer")).to_have_text("1 node, and no more")
    append(tree, ("crash", "second"))
    page.get_by_role("button", name="Filter").click()
    expect(page.locator(".results footer")).to_have_text("2 nodes, and no more")
    expect(page.locator(".facts")).to_contain_text("2 nodes")

    page.get_by_label("Node id or key").fill("late")
    page.keyboard.press("Enter")
    expect(page.get_by_text("No such node")).to_be_visible()
    late = append(tree, key="late")
    page.get_by_role("button", name="Look up").click()
    expect(page.locator("h1")).to_have_text(f"Path to {late}")
    with tree.writer() as w:
        w.append(late, [("verdict", "known bug")])
    expect(page.locator(".verdict")).to_contain_text("known bug")


@pytest.mark.parametrize(("view", "empty"), [("", "no events yet"), ("/groups", "No crashes so far")])
def test_an_empty_tree_shows_what_comes(visit: Visit, tree: rootline.Tree, view: str, empty: str) -> None:
    page = visit(tree.name + view)
    expect(page.locator(".empty")).to_contain_text(empty)
    append(tree, ("panic", "at last"))
    expect(page.locator(".results")).to_contain_text("at last")
    expect(page.locator(".empty")).to_have_count(0)
    expect(page.locator("#chip-panic")).to_be_visible()
    second = append(tree, ("panic", "and another"))
    expect(page.locator(".results")).to_contain_text("and another")
    with tree.writer() as w:
        w.append(second, [("verdict", "known bug")])
    expect(page.locator(".verdict")).to_contain_text("known bug")


def test_the_hints_of_an_empty_cluster_work_as_shown(page: Page, cluster: Cluster, tmp_path: Path) -> None:
    with lone_node(cluster, "first-steps", {}) as url:
        rootline.Client(url).trees()  # Waits for the node to start.
        page.goto(url)
        expect(page.locator("pre")).to_have_count(2)
        shell, python = page.locator("pre").all_inner_texts()
        path = f"{program().parent}{os.pathsep}{os.environ['PATH']}"
        subprocess.run(["sh", "-ec", shell], cwd=tmp_path, env={**os.environ, "PATH": path}, check=True)
        expect(page.locator(".tree-card")).to_contain_text("2 nodes")
        exec(python, {})
        expect(page.locator(".tree-card")).to_contain_text("4 nodes")
        rootline.Client(url).create_tree("later")
        expect(page.locator(".tree-card h2")).to_have_text(["later", "runs"])
        page.goto(f"{url}/#/runs/groups")
        expect(page.locator(".results h2")).to_have_text("2 crashes, 1 message")


def test_following_counts_new_crashes_until_it_is_switched_off(visit: Visit, tree: rootline.Tree) -> None:
    append(tree, ("crash", "old"))
    page = visit(f"{tree.name}/groups")
    expect(page.locator(".group")).to_have_count(1)
    append(tree, ("crash", "old"))
    page.get_by_role("button", name="Follow").click()
    append(tree, ("panic", "of a new kind"))
    expect(page.locator(".amount")).to_have_text(["2+1", "1new"])
    page.get_by_role("button", name="Follow").click()
    expect(page).not_to_have_url(re.compile("follow"))


def test_a_follower_lists_the_latest_of_a_flood(visit: Visit, tree: rootline.Tree) -> None:
    append(tree, ("log", "first"))
    page = visit(tree.name)
    expect(row(page, 0)).to_be_visible()
    with tree.writer() as w:
        flood = append_chain(w, None, 5000)
    page.get_by_role("button", name="Follow").click()
    expect(page.locator(".arrivals .id")).to_have_text([str(node) for node in flood[:-301:-1]])
    expect(page.locator(".arrivals-head")).to_contain_text("5,000 new nodes The latest 300 are listed.")
    append(tree, ("log", "after the flood"))
    expect(page.locator(".arrivals .node").first).to_contain_text("after the flood")
    expect(page.locator(".arrivals .node")).to_have_count(300)


def test_no_crash_counts_both_as_new_and_as_earlier(visit: Visit, page: Page, tree: rootline.Tree) -> None:
    def crash(times: int) -> None:
        for number in range(times):
            w.append(None, [("crash", str(number))])
        w.wait_durable()

    def crash_before_the_first_page(route: Route) -> None:
        crash(400)
        route.continue_()

    with tree.writer() as w:
        crash(150)
        page.route(
            lambda url: "/events?" in url and "since=" not in url, crash_before_the_first_page, times=1
        )
        visit(f"{tree.name}?kinds=crash&follow=1")
        expect(page.locator(".arrivals-head")).to_contain_text("400 new nodes")
    page.get_by_role("button", name="Find more").click()
    expect(page.locator(".results footer")).to_have_text("150 nodes from before")


@pytest.mark.parametrize("view", ["", "/groups", "/path/{node}", "/diff/{node}/{node}"])
def test_a_failed_load_leaves_the_filter_box_and_its_text(
    visit: Visit, page: Page, tree: rootline.Tree, view: str
) -> None:
    node = append(tree, ("crash", "disk full"))
    description = f"**/v1/trees/{tree.name}?"
    page.route(description, lambda route: route.abort())
    box = visit(tree.name + view.format(node=node)).get_by_label("Text in the body")
    box.fill("half typ")
    expect(page.locator(".filter-bar + .error")).to_contain_text("The server does not answer.")
    page.keyboard.type("ed")
    page.unroute(description)
    expect(page.locator("#chip-crash")).to_be_visible()
    expect(page.get_by_role("alert")).to_have_count(0)
    expect(box).to_have_value("half typed")
    expect(box).to_be_focused()


def test_the_latest_of_a_large_batch_are_listed(visit: Visit, tree: rootline.Tree) -> None:
    append(tree, ("crash", "old"))
    page = visit(f"{tree.name}?kinds=crash&follow=1")
    expect(row(page, 0)).to_be_visible()
    with tree.writer(linger=3600) as w:
        for number in range(2000):
            w.append(None, [("crash", str(number))])
    expect(page.locator(".arrivals-head")).to_contain_text("2,000 new nodes The latest 300 are listed.")
    assert page.locator(".arrivals .body").all_inner_texts() == [str(n) for n in range(1999, 1699, -1)]


def test_the_tabs_leave_the_kinds_of_crash_open_unless_they_were_chosen(
    visit: Visit, tree: rootline.Tree
) -> None:
    append(tree, ("crash", "old"), ("log", "other"))
    for query in ("?kinds=crash", ""):
        page = visit(f"{tree.name}/groups{query}")
        expect(page.locator(".group")).to_have_count(1)
        page.get_by_role("link", name="Nodes").click()
        expect(page.locator(".results .body")).to_have_text(["old"])
        page.get_by_role("link", name="By message").click()
        expect(page).to_have_url(re.compile(re.escape(f"/groups{query}") + "$"))
    page.get_by_role("button", name="Follow").click()
    append(tree, ("panic", "of a new kind"))
    expect(page.locator(".results h2")).to_have_text("2 crashes, 2 messages")


@pytest.fixture
def own_cluster(tmp_path: Path) -> Iterator[Cluster]:
    with cluster_up(tmp_path) as cluster:
        yield cluster


@contextmanager
def restarted(node: dict[str, Any]) -> Iterator[None]:
    with subprocess.Popen(node["command"], env={**os.environ, **node["env"]}) as process:
        try:
            yield
        finally:
            process.kill()


def test_a_frozen_node_is_named_and_a_restarted_one_is_found_again(page: Page, own_cluster: Cluster) -> None:
    node = own_cluster.of("query")[0]
    append(rootline.Client(node["url"]).create_tree("runs"), ("crash", "disk full"))
    page.goto(f"{node['url']}/#/runs/groups")
    expect(page.locator(".group")).to_have_count(1)
    os.kill(node["pid"], signal.SIGSTOP)
    try:
        page.get_by_role("link", name="Nodes").click()
        expect(page.get_by_text("The server is silent")).to_be_visible()
    finally:
        os.kill(node["pid"], signal.SIGCONT)
    expect(row(page, 0)).to_contain_text("disk full")
    expect(page.get_by_role("alert")).to_have_count(0)

    # The list of trees still comes, and the node is gone before their cards are filled.
    page.route("**/v1/trees?", lambda route: route.fulfill(json={"trees": ["runs"]}))
    os.kill(node["pid"], signal.SIGKILL)
    page.get_by_role("link", name="Rootline").click()
    expect(page.locator(".tree-card").get_by_role("button", name="Try again")).to_be_visible()
    with restarted(node):
        expect(page.locator(".tree-card")).to_contain_text("1 node")


def test_following_misses_and_repeats_nothing_while_nodes_die_under_load(
    page: Page, own_cluster: Cluster
) -> None:
    served, other = own_cluster.of("query")
    tree = rootline.Client(other["url"], retry_for=120).create_tree("live")
    crashes = [append(tree, ("crash", "bug 0"))]
    groups = page.context.new_page()
    groups.goto(f"{served['url']}/#/live/groups?follow=1")
    page.goto(f"{served['url']}/#/live?kinds=crash&follow=1")
    expect(groups.locator(".group")).to_have_count(1)
    expect(row(page, 0)).to_be_visible()
    # The writers log throughout, and each permit lets one of them crash.
    permits, is_done = threading.Semaphore(0), threading.Event()

    def fuzz(worker: int) -> None:
        with tree.writer() as w:
            leaf = None
            while not is_done.is_set():
                leaf = append_chain(w, leaf, 200)[-1]
                if permits.acquire(blocking=False):
                    crashes.append(w.append(leaf, [("crash", f"bug {worker}")]))
                w.wait_durable()

    listed = page.locator(".results .id")
    with ThreadPoolExecutor() as pool, ExitStack() as cleanup:
        workers = [pool.submit(fuzz, worker) for worker in range(4)]
        cleanup.callback(is_done.set)
        permits.release(80)
        expect(listed.nth(10)).to_be_attached()
        os.kill(own_cluster.of("ingest")[0]["pid"], signal.SIGKILL)
        permits.release(80)
        os.kill(served["pid"], signal.SIGKILL)
        expect(page.get_by_role("alert")).to_contain_text("The server does not answer")
        permits.release(80)
        cleanup.enter_context(restarted(served))
        expect(listed).to_have_count(241, timeout=120_000)
        is_done.set()
        for worker in workers:
            worker.result()
        assert sorted(map(int, listed.all_text_contents())) == sorted(crashes)
        expect(groups.locator(".results h2")).to_contain_text("241 crashes")
        expect(page.get_by_role("alert")).to_have_count(0)
