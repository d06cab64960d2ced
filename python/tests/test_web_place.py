"""The web page loses nothing of the user's: no key, no click, no save and no place."""

import json
import re
import time
from collections.abc import Callable

import pytest
from browsing import DEPTH, Campaign, Visit, copied_link, depths_in_view, marked, row, saved, wait_for_strip
from playwright.sync_api import Locator, Page, Route, expect

import rootline


def result(page: Page, node: int) -> Locator:
    return page.locator(f'.results [data-id="{node}"]')


def hold(page: Page, pattern: str) -> Callable[[], Route]:
    """Holds the next such request back. The result waits for it."""
    held: list[Route] = []
    page.route(pattern, lambda route: held.append(route), times=1)

    def request() -> Route:
        deadline = time.monotonic() + 60
        while not held:
            assert time.monotonic() < deadline, f"no request for {pattern}"
            page.wait_for_timeout(20)
        return held[0]

    return request


@pytest.mark.parametrize("view", ["", "/groups"])
def test_typing_goes_on_while_the_filter_is_applied(visit: Visit, tree: rootline.Tree, view: str) -> None:
    with tree.writer() as w:
        w.append(None, [("crash", "kill r2")])
    page = visit(tree.name + view)
    box, pattern = page.get_by_label("Text in the body"), page.get_by_label("Regular expression", exact=True)
    box.click()
    page.keyboard.type("kill\n")
    expect(page.locator("mark")).to_have_text("kill")
    page.keyboard.type(" r2")
    expect(box).to_have_value("kill r2")

    pattern.click()
    page.keyboard.press("Enter")
    expect(page.locator("mark")).to_have_count(0)
    page.keyboard.press("Control+a")
    page.keyboard.press("Backspace")
    page.keyboard.type("k.*2\n|x")
    expect(page).to_have_url(re.compile(r"regex=k\.\*2$"))
    expect(page.locator(".body")).to_have_text("kill r2")
    expect(box).to_have_value("k.*2|x")
    expect(pattern).to_have_attribute("aria-pressed", "true")
    page.go_back()
    expect(box).to_have_value("")


@pytest.mark.parametrize(("box", "text"), [("Text in the body", "kill"), ("Add a kind", "fault")])
def test_after_enter_in_a_paths_filter_the_keys_step_through_the_matches(
    visit: Visit, tree: rootline.Tree, box: str, text: str
) -> None:
    with tree.writer() as w:
        leaf = None
        for event in [("log", "boot"), ("fault", "kill r1"), ("log", "vote"), ("fault", "kill r2")]:
            leaf = w.append(leaf, [event])
    page = visit(f"{tree.name}/path/{leaf}")
    page.get_by_label(box).click()
    page.keyboard.type(f"{text}\n")
    expect(page.locator(".scroller .body")).to_have_text(["kill r1", "kill r2"])
    for depth in ("1", "3"):
        page.keyboard.press("n")
        expect(page.locator(".marked")).to_have_attribute("data-depth", depth)
    page.keyboard.press("/")
    page.keyboard.type("r2\n")
    expect(page.locator(".scroller .body")).to_have_text(["kill r2"])


@pytest.mark.parametrize("gained", [1000, 19_000])
def test_a_place_outlasts_the_nodes_that_come_before_it(
    visit: Visit, tree: rootline.Tree, gained: int
) -> None:
    with tree.writer() as one, tree.writer() as other:
        (_, early), (_, late) = sorted((w.append(None, [("log", "")]), w) for w in (one, other))
        crashes = [late.append(None, [("crash", f"late {n}")]) for n in range(400)]
        late.wait_durable()
        page = visit(f"{tree.name}?kinds=crash&rows=300")
        expect(page.locator(".results footer")).to_contain_text("300 nodes so far")
        result(page, crashes[255]).evaluate("row => row.scrollIntoView()")
        link = copied_link(page)
        result(page, crashes[260]).locator(".body").click()
        expect(page.locator("h1")).to_contain_text("Path to")
        for n in range(gained):
            early.append(None, [("crash", f"early {n}")])
    page.go_back()
    expect(page.locator(".results .id")).to_have_text([str(node) for node in crashes[:300]])
    shared = page.context.new_page()
    shared.goto(link)
    for shown in (page, shared):
        expect(result(shown, crashes[255])).to_be_in_viewport()
        expect(result(shown, crashes[253])).not_to_be_in_viewport()


def test_a_place_among_groups_outlasts_a_new_order(visit: Visit, tree: rootline.Tree) -> None:
    with tree.writer() as w:
        root = w.append(None)
        for n in range(100):
            w.append(root, [("crash", f"old {n:02}")])
    page = visit(f"{tree.name}/groups")
    page.locator(".group", has_text="old 50").evaluate("row => row.scrollIntoView()")
    link = copied_link(page)
    with tree.writer() as w:
        for n in range(200):
            w.append(None, [("crash", f"old {n:02}" if n < 100 else f"new {n}")] * (1 + n // 100) * 2)
    shared = page.context.new_page()
    shared.goto(link)
    expect(shared.get_by_text("old 50")).to_be_in_viewport()


@pytest.mark.parametrize(("view", "news"), [("", ".arrivals .body"), ("/groups", ".added:not(:empty)")])
def test_back_returns_to_what_had_arrived(visit: Visit, tree: rootline.Tree, view: str, news: str) -> None:
    with tree.writer() as w:
        w.append(None, [("crash", "old")])
        w.wait_durable()
        page = visit(f"{tree.name}{view}?follow=1")
        expect(page.locator(".body")).to_have_text("old")
        w.append(None, [("crash", "seen")])
        page.get_by_text("seen").click()
        expect(page.locator("h1")).to_contain_text("Path to")
        w.append(None, [("crash", "meanwhile")])
    page.go_back()
    expect(page.locator(news)).to_have_text(["new", "new"] if view else ["meanwhile", "seen"])
    expect(page.locator(".results .body")).to_have_count(3)


def test_a_save_goes_on_when_its_view_is_left(visit: Visit, deep: Campaign) -> None:
    page = visit("deep?kinds=fault")
    expect(row(page, 0)).to_be_visible()
    first_page = hold(page, "**/events?*limit=10000*")
    page.get_by_role("button", name="Save").click()
    page.get_by_role("button", name="JSON Lines").click()
    row(page, 0).locator(".body").click()
    expect(page.locator("h1")).to_contain_text("Path to")
    expect(page.locator("#saves")).to_contain_text("Reading…")
    with page.expect_download(timeout=120_000) as download:
        first_page().continue_()
    assert len(download.value.path().read_text().splitlines()) == 4003
    expect(page.locator("#saves")).to_contain_text("Saved 4,003 nodes.")


def test_a_path_too_large_for_one_reply_is_saved(visit: Visit, tree: rootline.Tree) -> None:
    with tree.writer() as w:
        path: list[int] = []
        for depth in range(22_000):
            path.append(w.append(path[-1] if path else None, [("log", f"{depth:26} " * 980)]))
    file = saved(visit(f"{tree.name}/path/{path[-1]}"), "JSON Lines")
    assert file.stat().st_size > 580e6
    with file.open() as lines:
        assert [int(json.loads(line)["id"]) for line in lines] == path


def test_the_only_match_of_a_pattern_is_unfolded(visit: Visit, tree: rootline.Tree) -> None:
    with tree.writer() as w:
        leaf = w.append(None, [("log", f"line {n}") for n in range(100)])
    page = visit(f"{tree.name}/path/{leaf}?regex=e+50$&context=1")
    expect(page.locator(".match-lane .total")).to_have_text("1")
    page.locator(".scroller").press("n")
    expect(page.get_by_text("line 50")).to_be_in_viewport()


def test_a_press_on_a_chip_outlasts_a_redraw(visit: Visit, tree: rootline.Tree) -> None:
    with tree.writer() as w:
        w.append(None, [("crash", "old"), ("log", "")])
        w.wait_durable()
        page = visit(f"{tree.name}?follow=1")
        expect(row(page, 0)).to_be_visible()
        page.locator("#chip-log").hover()
        w.append(None, [("crash", "before the press")])
        expect(page.locator("#chip-crash")).to_have_text("crash2")
        # The next description has a kind that goes first, and comes while the button is down.
        description = hold(page, f"**/{tree.name}?")()
        w.append(None, [("panic", "")] * 9)
    page.mouse.down()
    with page.expect_request_finished(lambda request: request == description.request):
        description.continue_()
    page.evaluate("new Promise(done => requestAnimationFrame(() => requestAnimationFrame(done)))")
    page.mouse.up()
    expect(page).to_have_url(re.compile("kinds=log"))


def test_tab_goes_on_from_the_row_that_was_opened(visit: Visit, deep: Campaign) -> None:
    page = visit("deep?kinds=fault&rows=300")
    expect(page.locator(".results footer")).to_contain_text("300 nodes so far")
    row(page, 20_000).locator(".id").press("Enter")
    expect(page.locator("h1")).to_contain_text("Path to")
    page.go_back()
    expect(row(page, 20_000).locator(".id")).to_be_focused()
    page.keyboard.press("Tab")
    page.keyboard.press("Tab")
    expect(row(page, 20_100).locator(".depth")).to_be_focused()
    expect(row(page, 20_000)).to_be_in_viewport()


@pytest.mark.parametrize("control", ['[data-kind="crash"] .track', "#chip-crash", "button:text-is('Leaf')"])
def test_the_keys_move_a_path_after_a_click_beside_it(visit: Visit, deep: Campaign, control: str) -> None:
    for key in ("PageUp", "N"):
        page = visit(f"deep/path/{deep.crash}?kinds=fault,crash" + ("" if key == "N" else "&top=leaf"))
        page.reload()
        wait_for_strip(page)
        page.locator(control).click()
        if "track" in control:
            expect(marked(page, DEPTH)).to_be_visible()
        if "chip" in control:
            expect(page.locator(control)).to_have_attribute("aria-pressed", "false")
            wait_for_strip(page)
        expect(page.locator('.node-list[aria-busy="false"] .node').last).to_be_in_viewport()
        page.keyboard.press(key)
        if key == "N":
            expect(marked(page, DEPTH if "Leaf" in control else DEPTH - 100)).to_be_visible()
        else:
            expect(row(page, DEPTH - 100)).not_to_be_in_viewport()


def test_a_link_made_at_the_leaf_shows_it_in_any_window(visit: Visit, deep: Campaign) -> None:
    page = visit(f"deep/path/{deep.crash}?at=1000")
    expect(marked(page, 1000)).to_be_in_viewport()
    page.get_by_role("button", name="Leaf").click()
    expect(row(page, DEPTH)).to_be_in_viewport()
    link = copied_link(page)
    shorter = page.context.new_page()
    shorter.set_viewport_size({"width": 1280, "height": 620})
    shorter.goto(link)
    wait_for_strip(shorter)
    expect(row(shorter, DEPTH)).to_be_in_viewport()


@pytest.mark.parametrize("off_centre", [-12, 12])
def test_the_thumb_moves_as_far_as_it_is_dragged(visit: Visit, deep: Campaign, off_centre: int) -> None:
    page = visit(f"deep/path/{deep.crash}?top=200000")
    wait_for_strip(page)
    expect(page.locator(".position")).to_contain_text("Depths 200,000 to")
    bar = page.locator(".scrollbar").bounding_box()
    assert bar
    x, y = bar["x"] + bar["width"] / 2, bar["y"] + bar["height"] / 2 + off_centre
    page.mouse.move(x, y)
    page.mouse.down()
    page.mouse.move(x, y - 1)
    page.mouse.up()
    expect(page.locator(".position")).not_to_contain_text("Depths 200,000 to")
    assert 200_000 - 1.5 * DEPTH / bar["height"] < depths_in_view(page)[0] < 200_000


def test_a_chip_pressed_on_and_off_leaves_the_place(visit: Visit, deep: Campaign) -> None:
    page = visit(f"deep/path/{deep.crash}?top=200000")
    expect(row(page, 200_000)).to_be_in_viewport()
    for depth in (DEPTH, 200_000):
        page.locator("#chip-crash").click()
        expect(row(page, depth)).to_be_in_viewport()


def test_the_nodes_of_a_long_monotonous_message_are_listed(visit: Visit, tree: rootline.Tree) -> None:
    with tree.writer() as w:
        for _ in range(8):
            w.append(None, [("crash", "x" * 1_000_000)])
    page = visit(f"{tree.name}/groups")
    page.get_by_role("link", name="8", exact=True).click()
    expect(page.locator(".results footer")).to_contain_text("8 nodes, and no more")
