"""The page counts the same crashes and faults as the command line, and says what a pruning has removed."""

import json
import subprocess
from typing import Any

import pytest
from browsing import Visit, copied_link
from cluster import Cluster, program
from playwright.sync_api import expect
from test_web_truth import append

import rootline


def ask(cluster: Cluster, *command: str) -> Any:
    return json.loads(subprocess.check_output([program(), *command, "-f", "json", "--url", cluster.url]))


@pytest.mark.parametrize(
    ("prefix", "kinds", "total"), [("cov:", 70_000, 3), ("assertion_failed_", 2000, 2003)]
)
def test_both_find_every_kind_of_crash_among_very_many(
    visit: Visit, cluster: Cluster, tree: rootline.Tree, prefix: str, kinds: int, total: int
) -> None:
    events = [("crash", "two leaders"), ("panic", "overflow"), ("tsan", "race"), ("failover", "")]
    append(tree, *events, *[(f"{prefix}{n}", "") for n in range(kinds)])
    bugs = ask(cluster, "bugs", tree.name, "--kinds", "@crash")
    assert (ask(cluster, "bugs", tree.name)["total"], bugs["total"]) == (1, total)
    page = visit(f"{tree.name}/bugs")
    expect(page.locator(".results h2")).to_have_text("1 crash, 1 bug")
    page.get_by_role("link", name="Count them too").click()
    expect(page.locator(".kinds-shown code")).to_have_text(f"rootline bugs {tree.name} --kinds @crash")
    expect(page.locator(".results h2")).to_contain_text(f"{total:,} crashes")
    expect(page.locator(".bug-text").first).to_have_text(bugs["bugs"][0]["text"])
    page.locator("#tab-groups").click()
    expect(page.locator(".results h2")).to_have_text(f"{total:,} crashes, {total:,} messages")


def test_a_night_without_crashes_shows_the_bugs_that_are_gone(
    visit: Visit, client: rootline.Client, tree: rootline.Tree
) -> None:
    append(earlier := client.create_tree(f"{tree.name}-earlier"), *[("panic", "overflow")] * 5)
    append(tree, *[("pass", "")] * 50)
    expect(visit(f"{tree.name}/bugs?against={earlier.name}").locator(".bug .badges")).to_have_text(["gone"])


def test_both_name_a_cause_of_another_kind_and_each_link_to_its_path_marks_it(
    visit: Visit, cluster: Cluster, tree: rootline.Tree
) -> None:
    with tree.writer() as w:
        for run in range(1000):
            node = w.append(w.append(None), [("nemesis", "delay" if run % 8 else "partition")])
            w.append(w.append(node), [("pass", "") if run % 16 else ("panic", "two leaders")])
    signature = ask(cluster, "bugs", tree.name, "--kinds", "@crash")["bugs"][0]["signature"]
    command = visit(f"{tree.name}/bugs/{signature}").locator(".kinds-shown code").inner_text()
    (cause,) = ask(cluster, *command.split()[1:])["causes"]
    assert "partition" in cause["events"][0]
    for link in ("Shortest path", "the shortest has"):
        page = visit(f"{tree.name}/bugs/{signature}")
        expect(page.locator(".cause-card .step")).to_have_text([*cause["events"], "crash"])
        page.get_by_role("link", name=link).click()
        expect(page.locator(".node.cause .body")).to_have_text(["partition"])
        assert "cause=1" in copied_link(page)


def test_a_fault_that_is_named_like_a_crash_can_be_chosen(visit: Visit, tree: rootline.Tree) -> None:
    with tree.writer() as w:
        for run in range(1000):
            node = w.append(w.append(None), [("node_crash", "follower" if run % 8 else "leader")])
            w.append(w.append(node), [("pass", "") if run % 16 else ("crash", "lost write")])
    page = visit(f"{tree.name}/bugs/{tree.bugs().bugs[0].signature}?of=node_crash")
    expect(page.locator(".cause-card .step")).to_contain_text(["leader", "crash"])


def test_a_pruned_tree_says_which_figures_and_lists_are_short(
    visit: Visit, cluster: Cluster, client: rootline.Client, tree: rootline.Tree
) -> None:
    with tree.writer() as w:
        for kind in ("crash", "crash", "panic", "asan", "pass"):
            w.append(w.append(None, [("log", "")]), [(kind, "oops")], key=kind)
    client.close_tree(tree.name)
    client.prune_tree(tree.name, keep="panic")
    bugs = ask(cluster, "bugs", tree.name, "--kinds", "@crash")
    assert (bugs["total"], bugs["removed_kinds"]) == (3, ["asan"])

    page = visit(f"{tree.name}/bugs?kinds=@crash")
    expect(page.locator(".results h2")).to_have_text("3 crashes, 2 bugs")
    expect(page.locator(".view .notice")).to_contain_text("left out: asan.")
    expect(page.locator("#chip-panic small")).to_have_text("1")
    expect(page.locator("#chip-log small")).to_have_text("1 left")
    page.locator("#tab-groups").click()
    expect(page.locator(".results h2")).to_have_text("1 crash, 1 message")
    expect(page.locator(".view .notice")).to_contain_text("left out: asan, crash.")
    expect(visit(f"{tree.name}?key=pass").locator(".results")).to_contain_text("was pruned")
    visit("").get_by_label("Filter by name").fill(tree.name)
    expect(page.locator(".tree-card .chip small")).to_have_text(["1", "1 left"])


@pytest.mark.parametrize("width", [900, 1280, 2560])
def test_the_longest_time_fits_its_column(visit: Visit, tree: rootline.Tree, width: int) -> None:
    with tree.writer() as w:
        root = w.append(None, [("log", "boot", -(2**63))])
        a, b = (w.append(root, [("crash", "oops", 2**63 - 1)]) for _ in range(2))
    spills = "times => times.filter(time => time.scrollWidth > time.clientWidth).length"
    for place, times in (("", 3), (f"/path/{a}", 2), (f"/diff/{a}/{b}", 3), (f"/path/{a}?branches=0", 4)):
        page = visit(tree.name + place)
        page.set_viewport_size({"width": width, "height": 900})
        expect(page.locator(".time.long")).to_have_count(times)
        assert page.locator(".time").evaluate_all(spills) == 0, place
