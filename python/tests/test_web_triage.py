"""Triage in the web page: how many bugs, their shortest reproductions, and where they became likely."""

import csv
import re
import subprocess
from dataclasses import dataclass

import pytest
from browsing import TRACE, Visit, marked, row, saved
from cluster import Cluster, program
from playwright.sync_api import expect

import rootline

KILL = 600


@dataclass
class Bugs:
    trunk: list[int]
    leaf: int
    shallowest_stale_read: int
    newest: int


@pytest.fixture(scope="module")
def bugs(client: rootline.Client) -> Bugs:
    """A run leaves the trunk at every tenth node. One in ten crashes, and after the kill all do."""
    with client.create_tree("bugs").writer() as w:
        trunk: list[int] = []
        for depth in range(1000):
            event = ("fault", "kill n2") if depth == KILL else ("log", f"step {depth}")
            trunk.append(w.append(trunk[-1] if trunk else None, [event]))
        ends = {}
        for depth in range(9, 1000, 10):
            early = ("crash", "stale read") if depth % 100 == 49 else ("pass", "")
            run = w.append(trunk[depth], [("log", f"branch of {depth}")])
            ends[depth] = w.append(run, [("crash", "lost write") if depth > KILL else early])
        w.append(ends[49], [("verdict", "reproduced 9 of 10 times")])
        w.wait_durable()
        newest = w.append(trunk[300], [("crash", "stale read (again)")])
    return Bugs(trunk, ends[999], ends[49], newest)


def test_crashes_are_grouped_ordered_and_saved(visit: Visit, bugs: Bugs) -> None:
    page = visit("bugs/groups")
    messages = page.locator(".message > .body-cell")
    expect(page.locator(".results h2")).to_have_text("47 crashes, 3 messages")
    expect(messages).to_have_text(["lost write", "stale read", "stale read (again)"])
    expect(page.locator(".amount strong")).to_have_text(["40", "6", "1"])
    page.get_by_role("button", name="Newest").click()
    expect(messages.first).to_have_text("stale read (again)")
    expect(page.locator(".newest a").first).to_have_attribute("href", f"#/bugs/path/{bugs.newest}")
    page.get_by_role("button", name="Shallowest").click()
    page.reload()
    expect(page.locator(".shallowest")).to_have_text(["depth 51", "depth 301", "depth 611"])
    with saved(page, "CSV").open() as file:
        assert [(line["body"], line["count"]) for line in csv.DictReader(file)][::2] == [
            ("stale read", "6"),
            ("lost write", "40"),
        ]

    page.get_by_role("link", name="6", exact=True).click()
    expect(page.locator(".results footer")).to_contain_text("6 nodes, and no more")
    page.go_back()
    messages.first.click()
    expect(page.locator("h1")).to_have_text(f"Path to {bugs.shallowest_stale_read}")


def test_verdicts_show_wherever_their_crash_does(visit: Visit, bugs: Bugs) -> None:
    for place in ("/groups", "?kinds=crash", f"/path/{bugs.shallowest_stale_read}"):
        page = visit(f"bugs{place}")
        page.reload()
        expect(page.locator(".verdict .body")).to_have_text(["reproduced 9 of 10 times"])


def test_crashes_are_selected_by_what_came_before(visit: Visit, bugs: Bugs) -> None:
    page = visit("bugs/groups")
    page.get_by_role("button", name="Preceded by").click()
    page.get_by_label("Not preceded by").fill("falt")
    page.keyboard.press("Enter")
    expect(page.get_by_role("alert")).to_contain_text('no event of the kind "falt"; its kinds are "fault"')
    expect(page.locator(".group")).to_have_count(0)
    page.get_by_role("button", name="Preceded by").click()
    page.get_by_label("Not preceded by").fill("fault")
    page.keyboard.press("Enter")
    expect(page.locator(".results h2")).to_have_text("7 crashes, 2 messages")
    page.get_by_role("link", name="Nodes").click()
    expect(page.locator(".results footer")).to_contain_text("7 nodes, and no more")
    page.get_by_role("link", name="Search everywhere").click()
    expect(page.locator(".results footer")).to_contain_text("47 nodes, and no more")


def test_the_share_of_crashes_leads_to_the_fault_and_the_branch_without_it(visit: Visit, bugs: Bugs) -> None:
    page = visit(f"bugs/path/{bugs.leaf}?at=0")
    expect(page.locator(".outcome-lane .total")).to_have_text("47%")
    expect(page.locator(".finding")).to_have_text(
        "Crashes become likely between depth 600 and 609: "
        "100% of the 40 runs below crash, and 11% of the other 61."
    )
    page.get_by_role("button", name="depth 600").click()
    expect(marked(page, KILL)).to_contain_text("kill n2")
    expect(page.locator(".outcome-lane .total")).to_have_text("100%")
    expect(row(page, KILL - 1).locator(".forks")).to_have_text("✓1")
    page.get_by_role("button", name="Previous fork").click()
    expect(marked(page, KILL - 1)).to_be_in_viewport()
    page.reload()
    branches = page.locator(".branches .node")
    expect(branches).to_have_text(
        [re.compile("kill n2.*this path.*40 crash"), re.compile("branch of 599.*1 pass")]
    )
    page.get_by_role("link", name="by message").click()
    expect(page.locator(".results h2")).to_have_text("40 crashes, 1 message")
    page.go_back()
    page.get_by_role("link", name="diff").click()
    expect(page.locator("h1")).to_have_text("The paths part after depth 599")


def test_the_page_and_the_command_line_name_the_same_depth(
    visit: Visit, bugs: Bugs, cluster: Cluster
) -> None:
    command = [
        str(program()),
        "outcomes",
        "bugs",
        str(bugs.leaf),
        "--kinds",
        "crash,pass",
        "--url",
        cluster.url,
    ]
    printed = subprocess.check_output(command, text=True, stderr=subprocess.STDOUT)
    [depth] = re.findall(r"Between depths (\d+) and", printed)
    expect(visit(f"bugs/path/{bugs.leaf}").locator(".finding button")).to_have_text(f"depth {depth}")


def test_the_kinds_that_end_a_run_can_be_named(visit: Visit, bugs: Bugs) -> None:
    page = visit(f"bugs/path/{bugs.shallowest_stale_read}?at=0")
    expect(page.locator(".outcome-lane .total")).to_have_text("47%")
    # A lone crash is no evidence, although the share jumps to 100% at its branch.
    expect(page.locator(".no-finding")).to_be_visible()
    expect(page.locator(".finding")).to_have_count(0)
    page.get_by_role("button", name="% crashing").click()
    page.get_by_label("A run crashes with").fill("verdict")
    page.keyboard.press("Enter")
    expect(page.locator(".outcome-lane .total")).to_have_text("2%")


def test_a_node_with_many_children_lists_them_all(visit: Visit, tree: rootline.Tree) -> None:
    with tree.writer() as w:
        root = w.append(None)
        children = [w.append(root, [("log", f"child {n}")]) for n in range(30)]
    page = visit(f"{tree.name}/path/{root}")
    page.get_by_role("link", name="All children").click()
    page.get_by_role("button", name="Show more").click()
    expect(page.locator(".branches .id")).to_have_text([str(child) for child in children])


def test_a_tree_opens_on_its_crashes_and_offers_all_their_kinds(visit: Visit, tree: rootline.Tree) -> None:
    rare = ["panic", "AssertionError", "check_failed", "fatal", "invariant.violation", "io-error"]
    rare += ["SIGSEGV", "abort", "exception", "oom", "OOMKilled", "IOError"]
    with tree.writer() as w:
        for kind in ["crash"] * 20 + rare + ["failover", "debug", "assert_ok", "room", "signal"]:
            w.append(None, [(kind, "why")])
    page = visit("")
    page.get_by_label("Filter by name").fill(tree.name)
    expect(page.locator(".tree-card .chip").first).to_have_text("crash20")
    page.get_by_role("link", name=tree.name).click()
    expect(page.locator(".results h2")).to_have_text("20 crashes, 1 bug")
    page.get_by_role("link", name="Count them too").click()
    expect(page.locator(".results h2")).to_have_text("32 crashes, 13 bugs")
    page.get_by_role("link", name="By message").click()
    expect(page.locator(".results h2")).to_have_text("32 crashes, 13 messages")


def test_any_message_is_a_group_that_lists_its_own_nodes(visit: Visit, tree: rootline.Tree) -> None:
    bodies: list[str | bytes] = ["<img src=icon.svg>", "a.*[b\\", "", "é\n💥", b"\xff\x00.", TRACE]
    with tree.writer() as w:
        for rank, body in enumerate(bodies):
            for _ in range(rank + 1):
                w.append(w.append(None, [("crash", body)]), [("<b>verdict</b>", "<img src=icon.svg>")])
    for rank in range(len(bodies)):
        page = visit(f"{tree.name}/groups")
        expect(page.locator(".verdict")).to_have_count(len(bodies))
        expect(page.locator("main img, main b")).to_have_count(0)
        page.get_by_role("link", name=str(rank + 1), exact=True).click()
        expect(page.locator(".results footer")).to_have_text(re.compile(f"^{rank + 1} nodes?, and no more"))


def test_other_kinds_are_not_taken_for_an_absence_of_crashes(visit: Visit, tree: rootline.Tree) -> None:
    page = visit(f"{tree.name}/groups")
    expect(page.locator(".empty strong")).to_have_text("No crashes so far")
    with tree.writer() as w:
        w.append(None, [("wedged", "why")])
    expect(page.locator(".empty strong")).to_have_text("No kind of event is named like a crash")


def test_long_messages_are_told_apart_wherever_they_differ(visit: Visit, tree: rootline.Tree) -> None:
    bodies: list[str | bytes] = [TRACE, TRACE + "!", TRACE.replace("log.rs:100", "log.rs:000")]
    bodies += ["💥" * 3000, "💥" * 3001, b"\xff" * 3000 + b"1", b"\xff" * 3000 + b"2"]
    with tree.writer() as w:
        for count, body in enumerate(bodies, 1):
            for _ in range(count):
                w.append(None, [("crash", body)])
    for count in range(1, len(bodies) + 1):
        page = visit(f"{tree.name}/groups")
        page.get_by_role("link", name=str(count), exact=True).click()
        expect(page.locator(".results footer")).to_have_text(re.compile(f"^{count} nodes?, and no more"))


def test_one_long_message_stays_chosen_until_the_text_changes(visit: Visit, tree: rootline.Tree) -> None:
    with tree.writer() as w:
        for body in [TRACE] * 7 + [TRACE.replace("log.rs:100", "log.rs:000")] * 4:
            w.append(None, [("crash", body)])
    page = visit(f"{tree.name}/groups")
    page.get_by_role("link", name="4", exact=True).click()
    expect(page.locator(".results footer")).to_contain_text("4 nodes, and no more")
    assert len(saved(page, "JSON Lines").read_text().splitlines()) == 4
    page.get_by_role("link", name="By message").click()
    expect(page.locator(".results h2")).to_have_text("4 crashes, 1 message")
    page.get_by_label("Text in the body").fill("bounds")
    page.keyboard.press("Enter")
    expect(page.locator(".results h2")).to_have_text("11 crashes, 2 messages")


def test_a_saved_search_is_the_command_lines(visit: Visit, bugs: Bugs, cluster: Cluster) -> None:
    command = [str(program()), "search", "bugs", "--all", "--format", "csv", "--url", cluster.url]
    assert saved(visit("bugs"), "CSV").read_bytes() == subprocess.check_output(command)


@pytest.mark.parametrize("field", ["whose body holds", "within"])
def test_an_earlier_event_without_a_kind_is_asked_about(visit: Visit, bugs: Bugs, field: str) -> None:
    page = visit("bugs/groups")
    page.get_by_role("button", name="Preceded by").click()
    page.get_by_label(field).fill("2")
    page.get_by_role("button", name="Apply").click()
    expect(page.get_by_role("alert")).to_have_text("Name the kind of the earlier event.")
    page.keyboard.type("fault\n")
    expect(page.locator(".selection")).to_contain_text("preceded by fault")


def test_a_nodes_own_outcome_is_no_branch_whatever_the_filter(visit: Visit, tree: rootline.Tree) -> None:
    with tree.writer() as w:
        fork = w.append(None, [("fault", "a"), ("pass", "")])
        w.append(fork, [("pass", "")])
        leaf = w.append(w.append(fork, [("fault", "b"), ("pass", "")]), [("crash", "")])
    for query in ("", "?kinds=fault"):
        page = visit(f"{tree.name}/path/{leaf}{query}")
        page.reload()
        expect(row(page, 0).locator(".forks")).to_have_text("✓1")
        expect(row(page, 1).locator(".forks")).to_have_attribute("aria-label", "Branches")


def test_crashes_of_one_batch_are_ordered_as_they_were_appended(visit: Visit, tree: rootline.Tree) -> None:
    with tree.writer(linger=3600) as w:
        for body in ["first"] * 3 + ["second"] * 2 + ["third"]:
            w.append(None, [("crash", body)])
    page = visit(f"{tree.name}/groups?order=newest")
    expect(page.locator(".message > .body-cell")).to_have_text(["third", "second", "first"])
