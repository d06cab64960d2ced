"""The page opens on a tree's bugs, and leads from each to its causes and to their shortest paths."""

import pytest
from browsing import Visit, row
from campaigns import FLAKY, LOST, bug, fuzz
from playwright.sync_api import expect

import rootline


@pytest.fixture(scope="module")
def today(client: rootline.Client) -> rootline.Tree:
    yesterday = client.create_tree("page-yesterday")
    fuzz(yesterday, has_second_cause=False, seed=2)
    with yesterday.writer() as w:
        for _ in range(20):
            w.append(None, [("crash", "fixed since")])
    fuzz(tree := client.create_tree("page-today"))
    with tree.writer() as w:
        w.append(None, [("crash", "<img src=x onerror=alert()> came today")])
    return tree


def test_two_clicks_lead_from_the_bugs_to_a_path_with_its_cause_marked(
    visit: Visit, today: rootline.Tree
) -> None:
    page = visit("")
    page.get_by_label("Filter by name").fill(today.name)
    page.get_by_role("link", name=today.name).click()
    bugs = today.bugs()
    expect(page.locator(".bug-text")).to_have_text([bug.text for bug in bugs.bugs])
    expect(page.locator(".amount")).to_have_text([str(bug.count) for bug in bugs.bugs])
    expect(page.locator(".results h2")).to_have_text(f"{bugs.total} crashes, 3 bugs")

    page.get_by_text(LOST).click()
    causes = today.causes(bug(today, LOST)).causes
    expect(page.locator(".cause-card")).to_have_count(2)
    for card, cause in zip(page.locator(".cause-card").all(), causes, strict=True):
        expect(card.locator(".step")).to_have_text([*cause.events, "crash"])
        expect(card).to_contain_text(f"within {cause.within} steps")
        expect(card).to_contain_text(f"{cause.crashes} of ")
    card, pair = (
        page.locator(".cause-card", has_text="kill"),
        max(causes, key=lambda cause: len(cause.events)),
    )
    expect(card).to_contain_text("on the same target")
    expect(card.locator(".steps .joint")).to_have_text("then" if pair.ordered else "and")

    card.get_by_role("link", name="Shortest path").click()
    expect(page.locator("h1")).to_have_text(f"Path to {pair.example}")
    expect(page.locator(".node.cause .body")).to_have_text([event.body for event in pair.example_events])
    for event in pair.example_events:
        expect(row(page, event.depth).locator(".cause-label")).to_be_in_viewport()
    expect(row(page, pair.example_depth)).to_contain_text("lost write")


def test_a_bug_without_a_cause_says_so_and_lists_its_crashes(visit: Visit, today: rootline.Tree) -> None:
    flaky = bug(today, FLAKY)
    page = visit(f"{today.name}/bugs/{flaky.signature}")
    expect(page.locator(".empty")).to_contain_text("The data shows no cause")
    page.get_by_role("link", name=f"{flaky.count} crashes").click()
    expect(page.locator(".results footer")).to_have_text(f"{flaky.count} nodes, and no more")
    expect(visit(f"{today.name}/bugs/{'0' * 16}").locator(".empty")).to_contain_text("No such bug")


def test_trends_and_marks_are_shown_and_known_bugs_can_be_hidden(visit: Visit, today: rootline.Tree) -> None:
    today.mark(bug(today, FLAKY).signature, "known", link="https://tickets.example/7")
    page = visit(f"{today.name}/bugs")
    page.get_by_label("An earlier tree").select_option("page-yesterday")
    expect(page.locator(".bug .badges")).to_have_text(
        ["ongoing", "ongoingknownhttps://tickets.example/7", "new", "gone"]
    )
    page.get_by_role("button", name="Hide known").click()
    expect(page.locator(".bug .badges")).to_have_text(["ongoing", "new", "gone"])
    page.get_by_text(LOST).click()
    expect(page.locator(".cause-card", has_text="disk_full").locator(".badge")).to_have_text("new")


def test_other_kinds_can_be_chosen_as_causes(visit: Visit, today: rootline.Tree) -> None:
    page = visit(f"{today.name}/bugs/{bug(today, LOST).signature}?of=fualt")
    page.get_by_role("link", name="fault", exact=True).click()
    expect(page.locator(".cause-card")).to_have_count(2)
    page.locator("#chip-log").click()
    page.locator("#chip-fault").click()
    expect(page.locator("#chip-fault")).to_have_attribute("aria-pressed", "false")
    expect(page.locator(".empty")).to_contain_text("The data shows no cause")


def test_an_empty_list_of_bugs_shows_what_comes(visit: Visit, tree: rootline.Tree) -> None:
    page = visit(f"{tree.name}/bugs")
    expect(page.locator(".empty")).to_contain_text("No crashes so far")
    for index, amount in enumerate(["1", "2"]):
        with tree.writer() as w:
            w.append(None, [("panic", f"bad index {index}")])
        expect(page.locator(".amount")).to_have_text([amount])
    expect(page.locator(".bug-text")).to_have_text("bad index N (panic)")


@pytest.mark.parametrize("kept", ["crash", "milestone"])
def test_a_pruned_tree_shows_its_bugs_and_causes_and_what_was_removed(
    visit: Visit, client: rootline.Client, tree: rootline.Tree, kept: str
) -> None:
    fuzz(tree)
    with tree.writer() as w:
        removed = w.append(None, [("log", "dead end")])
        leaf = w.append(w.append(None, [("pass", "")]), [("crash", "late"), ("milestone", "")])
    bugs = tree.bugs()
    client.close_tree(tree.name)
    client.prune_tree(tree.name, keep=kept)

    page = visit(f"{tree.name}/bugs")
    expect(page.locator(".view-head .facts")).to_contain_text("pruned")
    expect(page.locator(".amount")).to_have_text([str(bug.count) for bug in bugs.bugs])
    page.get_by_text(LOST).click()
    expect(page.locator(".cause-card")).to_have_count(2)
    expect(visit(f"{tree.name}/path/{removed}").get_by_role("alert").first).to_contain_text(
        "Removed by pruning"
    )
    expect(row(visit(f"{tree.name}/path/{leaf}"), 1)).to_contain_text("late")
    expect(page.locator(".outcome-lane")).to_have_count(1 if kept == "crash" else 0)
