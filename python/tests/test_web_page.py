"""The web page's views of a tree, a path and a diff."""

import re

import pytest
from browsing import DEPTH, FORK, Campaign, Visit, depths, row
from cluster import Cluster
from playwright.sync_api import Page, expect

import rootline


def test_from_the_trees_to_a_crash_and_its_path(visit: Visit, deep: Campaign, cluster: Cluster) -> None:
    page = visit("")
    requests: list[str] = []
    page.on("request", lambda request: requests.append(request.url))
    page.reload()
    page.get_by_label("Filter by name").fill("deep")
    expect(page.locator(".tree-card")).to_contain_text("400,254 nodes")
    page.get_by_role("link", name="deep", exact=True).click()
    expect(page.locator(".results h2")).to_have_text("1 crash, 1 bug")
    page.get_by_role("link", name=f"depth {DEPTH:,}").click()

    expect(page.locator("h1")).to_have_text(f"Path to {deep.crash}")
    expect(row(page, DEPTH)).to_be_in_viewport()
    expect(row(page, DEPTH - 1)).to_contain_text(str(deep.trunk[-1]))
    assert all(url.startswith(cluster.url + "/") for url in requests)
    assert all("last=" in url for url in requests if "/path?" in url)


@pytest.mark.parametrize(("query", "stride"), [("", 1), ("&kinds=fault", 100)])
def test_scrolling_meets_every_row_once_and_never_jumps(
    visit: Visit, deep: Campaign, query: str, stride: int
) -> None:
    page = visit(f"deep/path/{deep.crash}?top=200000{query}")
    expect(row(page, 200_000)).to_be_in_viewport()
    place = "() => { const s = document.querySelector('.scroller'), top = s.getBoundingClientRect().top;" + (
        " const r = [...s.querySelectorAll('.node')].find(r => r.getBoundingClientRect().bottom > top + 1);"
        " return [+r.dataset.depth, Math.round(r.getBoundingClientRect().top - top)] }"
    )
    start = page.evaluate(place)
    seen = set(depths(page))
    for pixels in [-2000] * 15 + [2000] * 30 + [-2000] * 15:
        page.locator(".scroller").evaluate(
            "(s, by) => new Promise(done => { s.addEventListener('scroll', done); s.scrollBy(0, by) })",
            pixels,
        )
        rows = depths(page)
        assert rows == list(range(rows[0], rows[-1] + 1, stride))
        assert len(rows) < 1000
        seen.update(rows)
    assert len(seen) > 2000
    assert page.evaluate(place) == start


def test_keys_the_scrollbar_and_a_depth_reach_any_place(visit: Visit, deep: Campaign) -> None:
    page = visit(f"deep/path/{deep.crash}")
    expect(page.locator(".scroller")).to_be_focused()
    page.keyboard.press("Home")
    expect(row(page, 0)).to_be_in_viewport()
    page.keyboard.press("End")
    expect(row(page, DEPTH)).to_be_in_viewport()
    page.locator(".scrollbar").click()
    expect(page.locator(".position")).to_have_text(re.compile(r"Depths (19|20)\d,\d{3} to"))

    page.get_by_label("Go to depth").fill("123,456")
    page.keyboard.press("Enter")
    expect(page.locator(".marked")).to_contain_text("step 123456")
    page.get_by_role("button", name="Copy link").click()
    expect(page.get_by_role("button", name="Copied")).to_be_visible()
    other = page.context.new_page()
    other.goto(page.evaluate("navigator.clipboard.readText()"))
    expect(row(other, 123_456).and_(other.locator(".marked"))).to_be_in_viewport()


def test_the_strip_counts_each_kind_and_leads_to_it(visit: Visit, deep: Campaign) -> None:
    page = visit(f"deep/path/{deep.crash}?top=0")
    expect(page.locator(".lane .kind")).to_have_text(["crash", "fault", "log"])
    expect(page.locator("[data-kind] .total")).to_have_text(["1", "4,000", "400,000"])
    for button, depth in [("Next", 0), ("Next", 100), ("Next", 200), ("Previous", 100)]:
        page.get_by_role("button", name=f"{button} fault").click()
        expect(row(page, depth).and_(page.locator(".marked"))).to_be_in_viewport()
    page.get_by_role("button", name="Previous crash").click()
    expect(page.locator(".remark")).to_have_text("No earlier crash event.")
    page.locator('[data-kind="fault"] .track').click()
    expect(page.locator(".marked")).to_contain_text(re.compile(r"lost packet (19|20)\d\d00"))
    page.locator('[data-kind="crash"] .track').click()
    expect(page.locator(".marked")).to_contain_text("disk full")


def test_kinds_and_text_filter_a_path(visit: Visit, deep: Campaign) -> None:
    page = visit(f"deep/path/{deep.crash}")
    page.locator("#chip-fault").click()
    expect(row(page, DEPTH - 500)).to_be_in_viewport()
    page.get_by_label("Text in the body").fill("packet 123")
    page.keyboard.press("Enter")
    expect(page.locator("mark")).to_have_text(["packet 123"] * 11)
    assert depths(page) == [12_300, *range(123_000, 124_000, 100)]
    expect(page.locator("[data-kind] .total")).to_have_text(["11"])

    row(page, 12_300).locator(".depth").click()
    expect(row(page, 12_299)).to_be_in_viewport()
    visit(f"deep/path/{deep.crash}?contains=nowhere")
    expect(page.get_by_text("No event matches")).to_be_visible()
    visit(f"deep/path/{deep.crash}?kinds=crash,fualt")
    expect(page.locator("main .warning")).to_contain_text("no event of kind “fualt”")


def test_search_corrects_a_kind_and_pages(visit: Visit, deep: Campaign) -> None:
    page = visit("deep")
    page.get_by_label("Add a kind").fill("fualt")
    page.keyboard.press("Enter")
    page.locator("main .warning").get_by_role("link", name="fault").click()
    expect(page.locator(".results footer")).to_contain_text("100 nodes so far")
    page.get_by_role("button", name="Find more").click()
    expect(page.locator(".results a.id")).to_have_text([str(node) for node in deep.trunk[:20_000:100]])


def test_a_key_or_an_id_is_looked_up(visit: Visit, deep: Campaign) -> None:
    for text, selector, shown in [
        ("run 7+#", "h1", f"Path to {deep.crash}"),
        (str(deep.passed), "h1", f"Path to {deep.passed}"),
        ("twin", ".results footer", "2 nodes go by"),
        ("99999999999999999999", ".empty", "No node has the id or key"),
    ]:
        page = visit("deep")
        page.get_by_label("Node id or key").fill(text)
        page.keyboard.press("Enter")
        expect(page.locator(selector)).to_contain_text(shown)


def test_two_runs_are_compared_side_by_side(visit: Visit, deep: Campaign) -> None:
    page = visit(f"deep/path/{deep.crash}")
    page.get_by_role("button", name="Compare").click()
    page.get_by_label("Id or key to compare with").fill("run 8")
    page.keyboard.press("Enter")
    expect(page.locator("h1")).to_have_text("The paths part after depth 399,000")
    a, b = page.locator(".pane").nth(0), page.locator(".pane").nth(1)
    expect(row(a, FORK + 1)).to_contain_text("step 399001")
    expect(row(b, FORK + 1)).to_contain_text("step 0")
    expect(a.locator("[data-kind] .total")).to_have_text(["1", "9", "999"])
    expect(b.locator("[data-kind] .total")).to_have_text(["1", "3", "250"])
    b.get_by_role("button", name="Leaf").click()
    expect(b.get_by_text("all good")).to_be_in_viewport()

    visit(f"deep/diff/{deep.trunk[FORK]}/{deep.passed}")
    expect(a).to_contain_text("This path ends here")
    expect(a.locator(".strip")).to_have_text("No events.")


def test_users_text_stays_text_and_numbers_stay_exact(visit: Visit, tree: rootline.Tree) -> None:
    markup = '<img src="icon.svg"><b>bold</b>'
    with tree.writer() as w:
        root = w.append(None, [(markup, markup, 2**63 - 1), ("__proto__", "a\x1b[31m\u202eb")], key=markup)
        long: list[rootline.EventLike] = [("raw", b"\xff\x00ok"), ("log", "x" * 5000 + "END")]
        leaf = w.append(root, [*long, *[("log", f"line {n}") for n in range(30)]])
    for place in (tree.name, f"{tree.name}/diff/{root}/{leaf}", f"{tree.name}/path/{leaf}"):
        page = visit(place)
        expect(page.locator(".chip")).to_have_count(4)
        expect(row(page, 0).locator(".body")).to_have_text([markup, "a\\x1b[31m\\u202eb"])
        expect(row(page, 0).locator(".time").first).to_have_text(str(2**63 - 1))
        expect(page.locator("main img, main b, main [style]")).to_have_count(0)
    expect(page.locator(".binary")).to_have_text("\\xff\\x00ok")
    page.get_by_role("button", name="all 5,003 characters").click()
    page.get_by_role("button", name="20 more events: log").click()
    expect(row(page, 1)).to_contain_text(re.compile("xEND.*line 15.*line 29"))


def test_errors_say_what_is_wrong_and_an_outage_can_be_retried(visit: Visit, deep: Campaign) -> None:
    for place, shown in [
        ("absent", "No such tree"),
        (f"deep/path/{deep.passed + 99}", "No such node"),
        ("deep/path/", "No such page"),
    ]:
        expect(visit(place).locator("main")).to_contain_text(shown)
    page = visit(f"deep/path/{deep.crash}")
    expect(row(page, DEPTH)).to_be_in_viewport()
    page.route("**/path?*", lambda route: route.abort())
    page.get_by_role("button", name="Root").click()
    expect(page.get_by_role("alert")).to_contain_text("The server does not answer.")
    with page.expect_request("**/path?*"):
        page.get_by_role("button", name="Try again").click()
    page.unroute("**/path?*")
    expect(row(page, 0)).to_be_in_viewport()
    expect(page.get_by_role("alert")).to_have_count(0)


def test_a_token_is_asked_for_until_it_is_right(page: Page, guarded_url: str) -> None:
    rootline.Client(guarded_url, token="read-secret").trees()  # Waits for the node to start.
    page.goto(guarded_url)
    page.get_by_role("button", name="Cancel").click()
    page.get_by_role("button", name="Try again").click()
    for token, reason in [("wrong", "Ask its operator"), ("read-secret", "That token was refused")]:
        expect(page.get_by_role("dialog")).to_contain_text(reason)
        page.get_by_placeholder("Read token").fill(token)
        page.keyboard.press("Enter")
    expect(page.get_by_text("No trees yet")).to_be_visible()
    page.reload()
    expect(page.get_by_text("No trees yet")).to_be_visible()
    page.get_by_role("button", name="Forget token").click()
    expect(page.get_by_role("dialog")).to_be_visible()
