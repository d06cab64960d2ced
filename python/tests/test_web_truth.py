"""What the web page says is true: of the tree that has the name now, of all its kinds and all its roots."""

import os
import re
import signal
import subprocess
from pathlib import Path

import pytest
from browsing import Visit, row, saved
from cluster import Cluster, cluster_up, program
from playwright.sync_api import Page, expect

import rootline


def append(tree: rootline.Tree, *events: rootline.EventLike) -> list[int]:
    """A root for each event, in one batch."""
    with tree.writer(linger=3600) as w:
        return [w.append(None, [event]) for event in events]


@pytest.mark.parametrize("view", ["/groups", "/groups?follow=1", "?follow=1", ""])
@pytest.mark.parametrize("old", [[], [("crash", "of the old tree")]], ids=["empty", "crashed"])
@pytest.mark.parametrize("is_missed", [False, True], ids=["at once", "after a gap"])
def test_a_tree_that_is_created_again_replaces_the_old_one(
    visit: Visit,
    client: rootline.Client,
    tree: rootline.Tree,
    view: str,
    old: list[rootline.EventLike],
    is_missed: bool,
) -> None:
    append(tree, *old)
    page = visit(tree.name + view)
    expect(page.locator(".results .body" if old else ".empty")).to_be_visible()
    client.drop_tree(tree.name)
    if is_missed:
        expect(page.get_by_text("No such tree").first).to_be_visible()
    again = client.create_tree(tree.name)
    append(again, *[("crash", "of the new tree")] * 9)
    expect(page.locator(".results")).to_contain_text(re.compile("9 (crashes|nodes|new nodes)"))
    expect(page.get_by_text("of the old tree")).to_have_count(0)
    expect(page.locator(".facts")).to_contain_text("9 nodes")
    expect(page.get_by_role("alert")).to_have_count(0)


def test_a_link_waits_for_its_tree(visit: Visit, client: rootline.Client) -> None:
    page = visit("awaited/groups")
    expect(page.get_by_text("No such tree")).to_be_visible()
    append(client.create_tree("awaited"), ("crash", "at last"))
    expect(page.locator(".results")).to_contain_text("at last")


def test_sanitizers_and_signals_are_crashes_however_they_are_written(
    visit: Visit, tree: rootline.Tree
) -> None:
    crashes = "crash ASan TSan UBSan MSan LSan HWASan AddressSanitizer SegFault CoreDump core_dump DeadLock"
    crashes += " SIGKILL SIGTRAP SIGSYS SigSegv segmentation-fault ASanReport"
    others = "pass ASan_ok sanity fault signal dead lock dump core"
    append(tree, *[(kind, "why") for kind in f"{crashes} {others}".split()])
    expect(visit(f"{tree.name}/groups").locator(".group .kind")).to_have_text(sorted(crashes.split()))


@pytest.mark.parametrize(("kinds", "share"), [(40, "50%"), (160, "80%")])
def test_the_runs_of_every_kind_of_crash_are_counted(
    visit: Visit, tree: rootline.Tree, kinds: int, share: str
) -> None:
    with tree.writer() as w:
        root = w.append(None)
        fork = w.append(root)
        crashes = [w.append(fork, [(f"assert_{n:02}", "")]) for n in range(kinds)]
        for _ in range(40):
            w.append(root, [("pass", "")])
    page = visit(f"{tree.name}/path/{crashes[-1]}?at=0&branches=0")
    expect(page.locator(".outcome-lane .total")).to_have_attribute(
        "title", f"Below depth 0: {kinds} of {kinds + 40} runs crash ({share})"
    )
    expect(row(page.locator(".scroller"), 0).locator(".forks")).to_have_text("✓40")
    expect(row(page.locator(".scroller"), 1).locator(".forks")).to_have_text(f"✕{kinds - 1}")
    expect(page.locator(".on-path .end")).to_have_count(kinds)


def test_the_matches_of_every_kind_are_counted(visit: Visit, tree: rootline.Tree) -> None:
    with tree.writer() as w:
        leaf = None
        for n in range(81):
            leaf = w.append(leaf, [(f"k{n}", "needle")])
    page = visit(f"{tree.name}/path/{leaf}?contains=needle")
    expect(page.locator(".match-lane .total")).to_have_text("81")
    expect(page.get_by_text("Only 64 of the path's kinds have a lane")).to_be_in_viewport()
    visit(f"{tree.name}/path/{leaf}?contains=needle&kinds=k0,k80")
    expect(page.locator(".match-lane .total")).to_have_text("2")
    expect(page.locator('[data-kind="k80"] .total')).to_have_text("1")


def test_all_crashes_are_those_of_all_roots(visit: Visit, tree: rootline.Tree) -> None:
    with tree.writer() as w:
        for crashes in (8, 2):
            root = w.append(None)
            leaves = [w.append(root, [("crash", "")]) for _ in range(crashes)]
    page = visit(f"{tree.name}/path/{leaves[0]}?at=0")
    expect(page.locator(".outcome-lane .total")).to_have_attribute(
        "title", "Below depth 0: 2 of all 10 crashes (20%)"
    )


def test_nodes_follows_new_kinds_of_crash_as_by_message_does(visit: Visit, tree: rootline.Tree) -> None:
    append(tree, ("crash", "old"))
    page = visit(f"{tree.name}/groups?follow=1")
    expect(page.locator(".group")).to_have_count(1)
    page.get_by_role("link", name="Nodes").click()
    expect(page.locator(".results footer")).to_have_text("1 node, and no more")
    append(tree, ("panic", "of a new kind"), ("log", "no crash"))
    expect(page.locator(".arrivals .body")).to_have_text(["of a new kind"])
    append(tree, ("panic", "again"))
    expect(page.locator(".results .body")).to_have_text(["again", "of a new kind", "old"])
    expect(page.locator(".arrivals-head")).to_have_text("2 new nodes")
    page.reload()
    expect(page.locator(".results footer")).to_have_text("3 nodes, and no more")
    page.locator("#chip-panic").click()
    expect(page.locator(".results .body")).to_have_text(["old"])


def test_following_goes_on_soon_after_a_long_freeze(page: Page, tmp_path: Path) -> None:
    with cluster_up(tmp_path) as cluster:
        node = cluster.of("query")[0]
        tree = rootline.Client(node["url"]).create_tree("runs")
        append(tree, ("crash", "old"))
        page.goto(f"{node['url']}/#/runs?follow=1")
        expect(row(page, 0)).to_be_visible()
        os.kill(node["pid"], signal.SIGSTOP)
        try:
            expect(page.get_by_text("The server is silent")).to_be_visible()
            # To the page, the request that is waiting has now taken an hour.
            page.evaluate(
                "{ const now = performance.now.bind(performance); performance.now = () => now() + 3.6e6 }"
            )
        finally:
            os.kill(node["pid"], signal.SIGCONT)
        expect(page.get_by_text("The server is silent")).to_be_hidden()
        for body in ("first", "second"):
            append(tree, ("crash", body))
            expect(page.locator(".arrivals")).to_contain_text(body)


def test_a_line_end_stays_in_the_text_that_is_sought(visit: Visit, tree: rootline.Tree) -> None:
    append(tree, ("log", "a\nb"), ("log", "a\nbc"), ("log", "ab"), ("fault", "a\nb"))
    page = visit(f"{tree.name}?contains=a%0Ab")
    expect(page.locator(".results footer")).to_have_text("3 nodes, and no more")
    page.locator("#chip-log").click()
    expect(page.locator(".results footer")).to_contain_text("2 nodes, and no more")
    page.get_by_label("Text in the body").press("End")
    page.keyboard.type("c\n")
    expect(page).to_have_url(re.compile("contains=a%0Abc"))


def test_messages_that_look_alike_are_spelled_out(visit: Visit, tree: rootline.Tree) -> None:
    spelled = {
        "\xa0": r"\xa0",
        "\xad": r"\xad",
        "\u200d": r"\u200d",
        "\u2060": r"\u2060",
        "\u3164": r"\u3164",
        "\ufe0f": r"\ufe0f",
        "💥": "💥",
        "\U000e0041": r"\u{e0041}",
    }
    append(tree, *[("crash", f"a{letter}b") for letter in spelled])
    bodies = visit(f"{tree.name}/groups").locator(".body")
    expect(bodies).to_have_count(len(spelled))
    assert bodies.all_text_contents() == [f"a{text}b" for text in spelled.values()]


def test_a_trace_with_a_stray_byte_keeps_its_lines(visit: Visit, tree: rootline.Tree) -> None:
    append(tree, ("crash", b"first \xff\r\nsecond\nthird"))
    assert visit(tree.name).locator(".body").text_content() == "first \\xff\nsecond\nthird"


def test_a_formula_behind_any_space_is_saved_as_the_command_line_does(
    visit: Visit, tree: rootline.Tree, cluster: Cluster
) -> None:
    append(tree, *[("log", f"{chr(code)}=1+1") for code in [*range(0x3001), 0xFEFF] if code != ord("=")])
    command = [str(program()), "search", tree.name, "--all", "--format", "csv", "--url", cluster.url]
    written = saved(visit(tree.name), "CSV").read_bytes()
    assert written.splitlines() == subprocess.check_output(command).splitlines()
    assert all(f"'{space}=1+1".encode() in written for space in "\x85\ufeff")
