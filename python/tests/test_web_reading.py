"""The web page keeps the reader's place, shows the crash, finds text and gives away all that it shows."""

import csv
import json
import re

import pytest
from browsing import (
    DEPTH,
    TRACE,
    Campaign,
    Visit,
    clipboard,
    copied_link,
    depths,
    depths_in_view,
    marked,
    row,
    saved,
    wait_for_strip,
)
from cluster import append_chain
from playwright.sync_api import Page, expect

import rootline

#: It ends two frames later, when the page has seen the new size.
SHRINK_THE_LIST = """async pane => {
    pane.insertAdjacentHTML("afterbegin", "<div></div>")
    Object.assign(pane.firstChild.style, { height: "100px", flex: "none" })
    for (const _ of [1, 2]) await new Promise(requestAnimationFrame)
}"""


def test_page_up_after_the_scrollbar_goes_one_screen_towards_the_root(visit: Visit, deep: Campaign) -> None:
    page = visit(f"deep/path/{deep.crash}")
    expect(row(page, DEPTH)).to_be_in_viewport()
    wait_for_strip(page)
    page.locator(".scrollbar").click()
    expect(page.locator(".position")).to_have_text(re.compile(r"Depths (19|20)\d,\d{3} to"))
    top, _ = depths_in_view(page)
    page.keyboard.press("PageUp")
    expect(row(page, top - 5)).to_be_in_viewport()


def test_the_mark_outlasts_its_filter_and_a_smaller_window(visit: Visit, deep: Campaign) -> None:
    page = visit(f"deep/path/{deep.crash}?kinds=fault&contains=packet+3999")
    row(page, 399_900).locator(".body").click()
    expect(marked(page, 399_900)).to_be_visible()
    other = page.context.new_page()
    other.set_viewport_size({"width": 700, "height": 560})
    page.bring_to_front()
    other.goto(copied_link(page))
    expect(marked(other, 399_900)).to_be_in_viewport()

    page = visit(f"deep/path/{deep.crash}?kinds=fault&top=200000")
    wait_for_strip(page)
    row(page, 200_900).locator(".body").click()
    page.get_by_role("button", name="Clear").click()
    expect(row(page, 200_899)).to_be_in_viewport()
    expect(marked(page, 200_900)).to_be_in_viewport()


def test_a_mark_at_the_bottom_stays_the_place_when_the_list_shrinks(visit: Visit, deep: Campaign) -> None:
    """As it does when the strip comes late."""
    page = visit(f"deep/path/{deep.crash}?kinds=fault&top=200000")
    wait_for_strip(page)
    row(page, 200_900).evaluate("row => { row.scrollIntoView({ block: 'end' }); row.click() }")
    expect(marked(page, 200_900)).to_be_in_viewport()
    page.locator(".pane").evaluate(SHRINK_THE_LIST)
    expect(marked(page, 200_900)).to_be_in_viewport()
    page.get_by_role("button", name="Clear").click()
    expect(row(page, 200_899)).to_be_in_viewport()
    expect(marked(page, 200_900)).to_be_in_viewport()


def test_a_link_copied_just_after_a_scroll_is_of_the_new_place(visit: Visit, deep: Campaign) -> None:
    page = visit(f"deep/path/{deep.crash}?at=1000")
    expect(marked(page, 1000)).to_be_in_viewport()
    row(page, 1100).evaluate("row => { row.scrollIntoView(); document.getElementById('copy-link').click() }")
    expect(page.locator("#copy-link")).to_have_text("Copied")
    assert clipboard(page).endswith("?at=1000&top=1100")


def test_a_search_comes_back_with_its_rows_and_position(visit: Visit, deep: Campaign) -> None:
    page = visit("deep?kinds=fault")
    for pages in range(1, 7):
        expect(page.locator(".results footer")).to_contain_text(f"{pages}00 nodes so far")
        page.get_by_role("button", name="Find more").click()
    row(page, 65_000).evaluate("row => row.scrollIntoView()")
    link = copied_link(page)
    row(page, 65_500).locator(".body").click()
    expect(page.locator("h1")).to_contain_text("Path to")
    page.go_back()
    other = page.context.new_page()
    other.goto(link)
    for shown in (page, other):
        expect(shown.locator(".results footer")).to_contain_text("700 nodes so far")
        expect(row(shown, 65_000)).to_be_in_viewport()
        expect(row(shown, 64_800)).not_to_be_in_viewport()


def test_tab_leaves_the_list_and_keys_reach_a_row(visit: Visit, deep: Campaign) -> None:
    page = visit(f"deep/path/{deep.crash}?top=5000")
    expect(row(page, 5000)).to_be_in_viewport()
    expect(page.locator(".scroller")).to_be_focused()
    page.keyboard.press("Tab")
    expect(page.get_by_role("button", name="Root")).to_be_focused()
    for key in ["Shift+Tab", "j", "j", "j", "k", "Tab"]:
        page.keyboard.press(key)
    expect(marked(page, 5001).locator(".depth")).to_be_focused()
    page.keyboard.press("b")
    expect(page.locator(".branches")).to_contain_text(re.compile("at depth 5,001.*does not fork here"))
    page.keyboard.press("Escape")
    expect(page.locator(".branches")).to_be_hidden()
    page.keyboard.press("/")
    expect(page.get_by_label("Text in the body")).to_be_focused()


@pytest.mark.parametrize("width", [390, 800, 1280])
def test_a_path_opens_on_its_crash_with_room_to_read(
    page: Page, visit: Visit, tree: rootline.Tree, width: int
) -> None:
    with tree.writer() as w:
        fork = append_chain(w, None, 300)[-1]
        logs = [("log", f"line {n}", n) for n in range(30)]
        leaf = w.append(
            append_chain(w, fork, 300)[-1], [*logs, ("crash", TRACE, 1), *logs], key="a long key " * 9
        )
        passed = w.append(fork, [("pass", "")])
    page.set_viewport_size({"width": width, "height": 800})
    for place in (f"path/{leaf}", f"diff/{leaf}/{passed}"):
        visit(f"{tree.name}/{place}")
        expect(page.locator('[data-kind="crash"]').first).to_be_attached()
        if "diff" in place:
            page.get_by_role("button", name="Leaf").first.click()
        crash = page.locator(".scroller .event.crash")
        expect(crash.locator(".kind")).to_be_in_viewport(ratio=1)
        box = crash.bounding_box()
        assert box
        assert box["width"] > min(0.6 * width, 420)
        assert page.locator("main").evaluate("main => main.scrollWidth <= main.clientWidth")
        heads = page.locator(".body-head:visible")
        if heads.count():
            left = "cell => cell.getBoundingClientRect().left"
            assert heads.first.evaluate(left) == crash.locator(".body-cell").evaluate(left)


def test_the_ends_of_a_lane_lead_to_its_first_and_last_event(visit: Visit, tree: rootline.Tree) -> None:
    with tree.writer() as w:
        node = None
        for depth in range(20_000):
            node = w.append(node, [("kill", "")] if depth in (3, 12, 19_983, 19_987) else [])
    page = visit(f"{tree.name}/path/{node}")
    track = page.locator('[data-kind="kill"] .track')
    box = track.bounding_box()
    assert box
    for x, depth in [(box["width"] - 2, 19_987), (2, 3)]:
        track.click(position={"x": x, "y": 5})
        expect(marked(page, depth)).to_be_in_viewport()


def test_stepping_to_a_kind_that_the_filter_hides_shows_it(visit: Visit, deep: Campaign) -> None:
    page = visit(f"deep/path/{deep.crash}?kinds=fault&top=0")
    expect(row(page, 0)).to_be_in_viewport()
    page.get_by_role("button", name="Next crash").click()
    expect(marked(page, DEPTH)).to_contain_text("disk full")


def test_a_trace_is_copied_whole_from_its_excerpt(visit: Visit, tree: rootline.Tree) -> None:
    with tree.writer() as w:
        w.append(None, [("crash", TRACE)])
    page = visit(tree.name)
    expect(page.locator(".body")).to_contain_text("index out of bounds")
    expect(page.locator(".body")).not_to_contain_text(re.compile(r"\\x0d|log.rs:199"))
    page.get_by_role("button", name="Copy", exact=True).click()
    expect(page.get_by_role("button", name="Copied")).to_be_visible()
    assert clipboard(page) == TRACE
    page.locator(".body").select_text()
    page.keyboard.press("Control+c")
    assert clipboard(page) == TRACE.replace("\r\n", "\n")


def test_matches_are_stepped_through_across_kinds_and_in_context(visit: Visit, tree: rootline.Tree) -> None:
    special = {
        7: ("log", "a needle"),
        1500: ("fault", "x" * 900 + "needle" + "y" * 900),
        1501: ("log", "needle"),
    }
    with tree.writer() as w:
        node = None
        for depth in range(3000):
            node = w.append(node, [special.get(depth, ("log", "hay"))])
    page = visit(f"{tree.name}/path/{node}?contains=needle")
    expect(page.locator(".match-lane .total")).to_have_text("3")
    row(page, 7).locator(".depth").click()
    expect(row(page, 8)).to_be_in_viewport()
    expect(marked(page, 7).locator("mark")).to_have_text("needle")
    page.get_by_role("button", name="Next match").click()
    expect(page.locator(".remark")).to_have_text("Match 2 of 3")
    expect(row(page, 1499)).to_be_in_viewport()
    page.get_by_role("button", name="all 1,806 characters").click()
    expect(marked(page, 1500).locator("mark")).to_have_text("needle")
    page.locator(".scroller").focus()
    for keys, remark in [("n", "Match 3 of 3"), ("n", "No later match."), ("NN", "Match 1 of 3")]:
        page.keyboard.type(keys)
        expect(page.locator(".remark")).to_have_text(remark)
    page.get_by_role("button", name="In context").click()
    expect(page.locator(".scroller .node")).to_have_count(3)

    page.get_by_role("button", name="Regular expression").click()
    for pattern, shown in [("(?i)^NEEDLE$", "Depths 1,501 to 1,501"), ("(", "cannot read this request")]:
        page.get_by_label("Text in the body").fill(pattern)
        page.keyboard.press("Enter")
        expect(page.locator(".pane")).to_contain_text(shown)


def test_a_search_of_crashes_says_that_logs_were_left_out(visit: Visit, deep: Campaign) -> None:
    page = visit("deep/groups")
    expect(page.locator(".group")).to_have_count(1)
    page.get_by_label("Text in the body").fill("step 123456")
    page.keyboard.press("Enter")
    expect(page.locator(".empty")).to_contain_text("Only crash events were searched")
    page.get_by_role("link", name="Search all kinds").click()
    row(page, 123_456).locator(".body").click()
    expect(row(page, 123_455)).to_be_in_viewport()
    expect(page.locator("mark")).to_have_text("step 123456")


def test_keys_are_found_with_space_around_them_and_told_apart(visit: Visit, tree: rootline.Tree) -> None:
    with tree.writer() as w:
        bare = w.append(None, [("log", "first")], key="twin")
        spaced = w.append(bare, key=" one")
        one = w.append(spaced, key="one")
        w.append(one, [("crash", "second")], key="twin")
    for key, node in [(" one", spaced), ("one ", one), (f" {bare} ", bare)]:
        page = visit(tree.name)
        page.get_by_label("Node id or key").fill(key)
        page.keyboard.press("Enter")
        expect(page.locator("h1")).to_have_text(f"Path to {node}")
    visit(f"{tree.name}?key=twin")
    expect(row(page, 0)).to_contain_text("first")
    expect(row(page, 3)).to_contain_text("second")


def test_a_whole_path_or_search_is_saved(visit: Visit, deep: Campaign) -> None:
    page = visit(f"deep/path/{deep.crash}?kinds=fault")
    expect(row(page, DEPTH - 100)).to_be_in_viewport()
    copied = len(depths(page))
    page.keyboard.press("Control+a")
    page.keyboard.press("Control+c")
    expect(page.locator(".remark")).to_contain_text(f"Only the {copied} rows near the screen were copied")
    faults = [str(node) for node in deep.trunk[::100]]
    with saved(page, "CSV").open() as file:
        assert [line["id"] for line in csv.DictReader(file)] == faults

    visit(f"deep/path/{deep.crash}")
    with saved(page, "JSON Lines").open() as file:
        assert [int(json.loads(line)["id"]) for line in file] == [*deep.trunk, deep.crash]
    visit("deep?contains=step+3")
    with saved(page, "CSV").open() as file:
        assert sum(1 for _ in csv.DictReader(file)) == 111_111 + 11


def test_a_saved_file_is_exact_and_whole_or_absent(visit: Visit, tree: rootline.Tree) -> None:
    bodies = ["=1+1", "'=1", "-1.5", 'a,"b"\r\nc;', '"time":"5"']
    with tree.writer() as w:
        events: list[rootline.EventLike] = [("log", body, 2**63 - 1) for body in bodies]
        leaf = w.append(w.append(None), [*events, ("raw", b"\xff")], key="@key")
    page = visit(f"{tree.name}/path/{leaf}")
    with saved(page, "CSV").open(newline="") as file:
        lines = list(csv.DictReader(file))
    assert [line["body"] for line in lines] == ["", "'=1+1", "''=1", *bodies[2:], ""]
    assert (lines[1]["key"], lines[1]["time"], lines[-1]["body_base64"]) == ("'@key", str(2**63 - 1), "/w==")
    node = json.loads(saved(page, "JSON Lines").read_text().splitlines()[1])
    assert node["events"][:-1] == [{"kind": "log", "time": 2**63 - 1, "body": body} for body in bodies]

    downloads: list[object] = []
    page.on("download", lambda download: downloads.append(download))
    page.route("**/path?*", lambda route: route.fulfill(body='{"nodes": ['))
    page.get_by_role("button", name="Save").click()
    page.get_by_role("button", name="CSV").click()
    expect(page.locator(".problem")).to_contain_text("Nothing was saved")
    assert downloads == []


@pytest.mark.parametrize("query", ["contains=needle", "regex=ne%2Bdle&context=1"])
def test_stepping_visits_each_match_of_one_node(visit: Visit, tree: rootline.Tree, query: str) -> None:
    with tree.writer() as w:
        root = w.append(None, [("log", text) for n in range(60) for text in ("hay", f"needle {n + 1}")])
        leaf = w.append(root, [("log", "last needle")])
    page = visit(f"{tree.name}/path/{leaf}?{query}&top=0")
    expect(page.locator(".match-lane .total")).to_have_text("61")
    page.locator(".scroller").focus()
    for keys, rank in [("n", 1), ("n", 2), ("n" * 38, 40), ("N", 39), ("n" * 22, 61), ("N", 60)]:
        page.keyboard.type(keys)
        expect(page.locator(".remark")).to_have_text(f"Match {rank} of 61")
        if rank <= 60:
            expect(page.locator(".marked .current .body")).to_have_text(f"needle {rank}")
            expect(page.locator(".marked .current")).to_be_in_viewport()
