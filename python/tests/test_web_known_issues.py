"""Open bugs of the web page. A test whose set-up breaks fails, since that raises no `AssertionError`."""

import pytest
from browsing import Visit, copied_link
from playwright.sync_api import Page, expect
from test_web_truth import append

import rootline

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")

#: For what a right page shows within a poll or two.
SOON_MS = 8_000


def follow_all_crashes(visit: Visit, tree: rootline.Tree) -> Page:
    append(tree, ("crash", "first"))
    page = visit(f"{tree.name}/groups?follow=1")
    page.locator(".group").wait_for()
    page.locator("#tab-search").click()
    page.get_by_text("1 node, and no more").wait_for()
    return page


def append_with_a_new_kind(page: Page, tree: rootline.Tree, nodes: int) -> None:
    with tree.writer(linger=3600) as w:
        for _ in range(nodes):
            w.append(None, [("crash", "died"), ("asan", "use after free")])
    page.locator('#chip-asan[aria-pressed="true"]').wait_for()
    append(tree, ("asan", "the last"))
    page.get_by_text("the last", exact=True).wait_for()


def test_arrivals_with_a_new_kind_of_crash_are_counted_once(visit: Visit, tree: rootline.Tree) -> None:
    """It says 1,701. `Arrivals.take` reads a new kind apart, and knows only the latest 300 as counted."""
    page = follow_all_crashes(visit, tree)
    append_with_a_new_kind(page, tree, 1000)
    expect(page.locator(".arrivals-head strong")).to_have_text("1,001 new nodes", timeout=SOON_MS)


def test_an_arrival_shows_its_event_of_a_new_kind_of_crash(visit: Visit, tree: rootline.Tree) -> None:
    """The row was read with the old kinds, and the second reading skips it."""
    page = follow_all_crashes(visit, tree)
    append_with_a_new_kind(page, tree, 1)
    expect(page.locator(".arrivals")).to_contain_text("use after free", timeout=SOON_MS)


def test_a_link_that_was_copied_among_the_arrivals_opens_at_its_row(
    visit: Visit, tree: rootline.Tree
) -> None:
    """`Search.#loadUpTo` reads on to `last`, or to `top` only if that is the lower id."""
    page = visit(f"{tree.name}?follow=1")
    page.locator(".empty").wait_for()
    append(tree, *[("crash", f"number {n}") for n in range(250)])
    page.get_by_text("number 200", exact=True).evaluate("body => body.scrollIntoView()")
    link, other = copied_link(page), page.context.new_page()
    other.goto(link)
    expect(other.get_by_text("number 200", exact=True)).to_be_in_viewport(timeout=SOON_MS)


def test_an_empty_text_box_filters_by_no_text(visit: Visit, tree: rootline.Tree) -> None:
    """The filter bar's draft is kept in place of the pattern, which then filters unseen."""
    append(tree, ("crash", "disk full"), ("crash", "timeout"))
    page = visit(f"{tree.name}?contains=disk&regex=full")
    page.get_by_text("1 node, and no more").wait_for()
    page.locator("#filter-text").fill("")
    page.wait_for_url(lambda url: "contains" not in url)
    page.get_by_text("and no more").wait_for()
    assert "regex" not in page.url or page.locator("#filter-text").input_value() == "full"


def test_the_groups_of_a_hundred_kinds_of_crash_begin_on_the_screen(
    visit: Visit, tree: rootline.Tree
) -> None:
    """Each kind that By message chose by itself gets a chip."""
    append(tree, *[(f"assertion_failed_{n}", "") for n in range(100)])
    first = visit(f"{tree.name}/groups").locator(".group").first
    first.wait_for()
    expect(first).to_be_in_viewport(timeout=1_000)


def test_the_crashes_of_1500_kinds_are_grouped(visit: Visit, tree: rootline.Tree) -> None:
    """The kinds make a request too long. The page takes the 431 for an outage, and tries again for ever."""
    append(tree, *[(f"assertion_failed_{n}", "") for n in range(1500)])
    expect(visit(f"{tree.name}/groups").locator(".results")).to_contain_text("1,500 crashes", timeout=SOON_MS)
