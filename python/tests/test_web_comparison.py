"""A comparison of two trees lasts through all views, and stays true where a pruning or a rule limits it."""

import shlex
import uuid

import pytest
from browsing import Visit, row
from cluster import Cluster
from playwright.sync_api import Page, expect
from test_web_agrees import ask
from test_web_truth import append

import rootline


def campaign(client: rootline.Client, *failures: tuple[str, str]) -> rootline.Tree:
    """A tree of a project of its own, in which a partition comes before each failure."""
    tree = client.create_tree(uuid.uuid4().hex[:12].translate(str.maketrans("0123456789", "ghijklmnop")))
    with tree.writer() as w:
        for run in range(320):
            node = w.append(
                w.append(None, [("log", "boot")]), [("fault", "delay" if run % 8 else "partition")]
            )
            w.append(node, [("pass", "")] if run % 8 else failures)
    return tree


def prune(client: rootline.Client, tree: rootline.Tree, keep: str) -> None:
    client.close_tree(tree.name)
    client.prune_tree(tree.name, keep=keep)


OLD, NEW = ("crash", "two leaders"), ("panic", "overflow")
CRUMB = "#crumbs a"


@pytest.fixture(scope="module")
def compared(client: rootline.Client) -> str:
    return f"{campaign(client, OLD, NEW).name}/bugs?against={campaign(client, OLD).name}&hide=known,fixed"


@pytest.mark.parametrize(
    "clicks",
    [
        ["#tab-groups", "#tab-bugs"],
        ["#tab-search", "#tab-groups", "#tab-bugs"],
        ["#tab-groups", ".group:not(.bug) .amount a", "#tab-bugs"],
        [".amount a", "#tab-bugs"],
        [".amount a", ".results a.id", CRUMB],
        [CRUMB],
        [".bug-text", CRUMB],
        [".bug-text", ".bug-head .facts a", "#tab-bugs"],
        [".bug-text", ".cause-card .shortest", ".scroller .depth", "#chip-log", CRUMB],
    ],
    ids=" ".join,
)
def test_a_comparison_lasts_through_the_trees_views(visit: Visit, compared: str, clicks: list[str]) -> None:
    page = visit(compared)
    expect(page.locator(".results h2")).to_have_text("40 crashes, 1 bug, 0 new")
    page.get_by_role("link", name="Count them too").click()
    expect(page.locator(".results h2")).to_have_text("80 crashes, 2 bugs, 1 new")
    for target in clicks:
        page.locator(target).first.click()
        page.reload()
    expect(page.locator(".results h2")).to_have_text("80 crashes, 2 bugs, 1 new")
    expect(page.locator("#hide")).to_have_attribute("aria-pressed", "true")


def test_kinds_that_are_chosen_on_another_tab_hold_for_the_bugs(visit: Visit, compared: str) -> None:
    page = visit(f"{compared}&kinds=@crash")
    page.locator("#tab-groups").click()
    expect(page.locator(".results h2")).to_have_text("80 crashes, 2 messages")
    page.locator("#chip-crash").click()
    expect(page.locator(".results h2")).to_have_text("40 crashes, 1 message")
    page.locator("#tab-bugs").click()
    expect(page.locator(".results h2")).to_have_text("40 crashes, 1 bug, 1 new")


@pytest.mark.parametrize(
    ("kinds", "totals"), [("", "40 crashes, 1 bug, 0 new"), ("&kinds=@crash", "80 crashes, 2 bugs, 1 new")]
)
@pytest.mark.parametrize(
    "clicks",
    [
        ["#tab-groups", ".group:has-text('overflow') .amount a"],
        ["#tab-groups", ".group:has-text('overflow') .amount a", "#tab-groups", "#tab-sql"],
        ["#tab-search", "button:text-is('Clear')"],
        ["#tab-sql", "#tab-search"],
    ],
    ids=" ".join,
)
def test_only_a_choice_of_kinds_changes_what_is_compared(
    visit: Visit, compared: str, kinds: str, totals: str, clicks: list[str]
) -> None:
    page = visit(compared + kinds)
    expect(page.locator(".results h2")).to_have_text(totals)
    for target in [*clicks, "#tab-bugs"]:
        page.locator(target).click()
        page.reload()
    expect(page.locator(".results h2")).to_have_text(totals)


def offered(page: Page) -> list[str]:
    return shlex.split(page.inner_text(".kinds-shown code"))[1:]


def test_the_offered_commands_compare_too(visit: Visit, cluster: Cluster, compared: str) -> None:
    page = visit(f"{compared}&kinds=@crash")
    assert "--hide" in offered(page)
    assert sorted(bug["trend"] for bug in ask(cluster, *offered(page))["bugs"]) == ["new", "ongoing"]
    page.get_by_text("overflow").click()
    expect(page.locator(".cause-card .badge")).to_have_text("new")
    assert [cause["trend"] for cause in ask(cluster, *offered(page))["causes"]] == ["new"]


def test_crashes_that_a_pruning_has_removed_are_not_said_to_be_none(
    visit: Visit, client: rootline.Client
) -> None:
    earlier, later = campaign(client, NEW), campaign(client, NEW)
    prune(client, earlier, "pass")
    page = visit(f"{later.name}/bugs?against={earlier.name}")
    expect(page.locator(".results h2")).to_have_text("40 crashes, 1 bug, 0 new, 1 not compared")
    expect(page.locator(".view .notice")).to_contain_text(f"A pruning of {earlier.name}")
    expect(page.locator(".bug .badges")).to_have_text(["not compared"])
    page.get_by_text("overflow").click()
    expect(page.locator(".cause-card .step")).to_have_text(["partition", "crash"])

    for view in ("bugs", f"bugs?against={later.name}", "groups"):
        page = visit(f"{earlier.name}/{view}")
        page.reload()
        expect(page.locator(".empty strong")).to_have_text("A pruning has removed the crashes")


def test_a_kind_that_the_offered_command_leaves_out_is_named(visit: Visit, client: rootline.Client) -> None:
    earlier, later = (campaign(client, OLD, NEW) for _ in range(2))
    for tree in (earlier, later):
        append(tree, ("assert_failed", "term"))
    prune(client, earlier, "crash,panic")
    page = visit(f"{later.name}/bugs?against={earlier.name}&kinds=@crash")
    expect(page.locator(".results h2")).to_have_text("81 crashes, 3 bugs, 0 new, 1 not compared")
    expect(page.locator(".kinds-shown")).to_contain_text("It also counts assert_failed")


def test_an_empty_list_of_a_pruned_tree_says_why_it_is_empty(visit: Visit, client: rootline.Client) -> None:
    crashed, panicked = campaign(client, OLD), campaign(client, NEW)
    for tree in (crashed, panicked):
        prune(client, tree, "pass")
    removed = "A pruning has removed the crashes"
    page = visit(f"{crashed.name}/bugs")
    page.locator(".bug .amount a").click()
    expect(page.locator(".empty strong")).to_have_text(removed)
    visit(f"{crashed.name}?kinds=crash").reload()
    expect(page.locator(".empty strong")).to_have_text(removed)
    visit(f"{crashed.name}?regex=leaders").reload()
    expect(page.locator(".empty p")).to_have_text("Only the nodes that a pruning has left were searched.")
    visit(f"{panicked.name}/bugs?against={crashed.name}")
    expect(page.locator(".results h2")).to_have_text(removed)


@pytest.mark.parametrize("query", ["", "?crash=@crash", "?crash=panic&pass=log"])
def test_a_kept_path_opens_without_an_error(
    visit: Visit, client: rootline.Client, tree: rootline.Tree, query: str
) -> None:
    with tree.writer() as w:
        root = w.append(None, [("log", "boot")])
        w.append(root, [NEW])
        leaf = w.append(root, [("pass", "fine")])
    prune(client, tree, "pass")
    page = visit(f"{tree.name}/path/{leaf}{query}")
    expect(page.locator(".no-finding")).to_contain_text("cannot count panic")
    row(page, 0).locator(".forks").click()
    expect(page.locator(".branches .ends")).to_have_text("" if "pass=" in query else "1 pass")
    expect(page.get_by_role("alert")).to_have_count(0)


def test_log_lines_are_not_called_crashes(visit: Visit, client: rootline.Client) -> None:
    page = visit(f"{campaign(client, OLD).name}/bugs?kinds=log")
    expect(page.locator(".results h2")).to_have_text("320 events, 1 signature")
    page.locator(".bug-text").click()
    expect(page.locator(".empty")).to_contain_text("its 300 events")
    expect(page.locator(".bug-head")).to_contain_text("320 events")
    page.locator("#shortest").click()
    expect(page.locator(".outcome-lane .lane-label")).to_have_attribute(
        "title", "Crashes: crash. Passes: pass."
    )


@pytest.mark.parametrize("has_other_rules", [False, True])
def test_a_bug_that_is_gone_leads_to_the_earlier_tree(
    visit: Visit, client: rootline.Client, tree: rootline.Tree, has_other_rules: bool
) -> None:
    earlier = campaign(client, ("crash", "user ann is lost"))
    if has_other_rules:
        earlier.set_rules([("mask", r"user \w+")])
    append(tree, OLD)
    page = visit(f"{tree.name}/bugs?against={earlier.name}")
    page.get_by_text("user ann is lost").click()
    expect(page.locator(".bug-head h1")).to_have_text("user ann is lost")
    if has_other_rules:
        page.get_by_role("link", name=f"See the bugs of {earlier.name}").click()
        page.locator(".bug-text", has_text="is lost").click()
    expect(page.locator(".cause-card .step")).to_have_text(["partition", "crash"])
    expect(page.locator(".bug-head")).to_contain_text("40 crashes")


def test_a_panic_does_not_warn_that_the_tree_has_no_crash(visit: Visit, client: rootline.Client) -> None:
    page = visit(f"{campaign(client, NEW).name}/bugs")
    page.get_by_text("overflow").click()
    expect(page.locator(".cause-card")).to_have_count(1)
    expect(page.locator(".view .notice")).to_have_count(0)


def test_a_cause_is_ongoing_after_an_edit_has_moved_its_bug(visit: Visit, client: rootline.Client) -> None:
    report = 'Traceback (most recent call last):\n  File "a.py", line {}, in vote\nKeyError: term'
    earlier, later = (campaign(client, ("crash", report.format(line))) for line in (40, 44))
    page = visit(f"{later.name}/bugs?against={earlier.name}")
    page.locator(".bug-text").click()
    expect(page.locator(".cause-card .badge")).to_have_text("ongoing")
