"""The page's SQL box shows answers exactly, and loses neither a query nor the user's place."""

import re

import pytest
from browsing import Visit
from playwright.sync_api import Page, expect
from test_web_truth import append

import rootline

pytestmark = pytest.mark.usefixtures("has_sql")


def run(page: Page, query: str) -> None:
    page.locator("#sql").fill(query)
    page.get_by_role("button", name="Run").click()


def test_only_ids_are_links(visit: Visit, tree: rootline.Tree) -> None:
    (node,) = append(tree, ("log", "boot"))
    page = visit(f"{tree.name}/sql")
    run(page, "SELECT id, row_number() OVER (ORDER BY id), rank() OVER (ORDER BY id) FROM nodes")
    expect(page.locator("td")).to_have_text([str(node), "1", "1"])
    expect(page.locator("td a")).to_have_text([str(node)])


def test_a_decimal_is_exact_and_a_long_text_can_be_read(visit: Visit, tree: rootline.Tree) -> None:
    text = "x" * 3000 + "end"
    append(tree, ("log", text))
    page = visit(f"{tree.name}/sql")
    run(page, "SELECT '1234567890.123456774144'::decimal(38, 12), body FROM events")
    expect(page.locator("td").first).to_have_text("1234567890.123456774144")
    page.get_by_role("button", name="all 3,003 characters").click()
    expect(page.locator("td .body")).to_have_text(text)


def test_an_error_keeps_its_lines(visit: Visit, tree: rootline.Tree) -> None:
    page = visit(f"{tree.name}/sql")
    error = {"code": "bad_request", "message": "no such function\n\tcandidates"}
    page.route("**/sql?", lambda route: route.fulfill(status=400, json={"error": error}))
    run(page, "SELECT 1")
    assert page.locator(".notice.error span").inner_text() == error["message"]


def test_a_tree_that_does_not_exist_has_no_box(visit: Visit) -> None:
    page = visit("nosuch/sql")
    expect(page.get_by_role("alert")).to_contain_text("No such tree")
    expect(page.locator("#sql")).to_have_count(0)


def test_no_query_or_edit_is_lost(visit: Visit, client: rootline.Client, tree: rootline.Tree) -> None:
    page = visit(f"{tree.name}/sql")
    box = page.locator("#sql")
    run(page, "SELECT 1")
    expect(page.locator("td")).to_have_text("1")
    page.locator("#tab-bugs").click()
    expect(box).to_have_count(0)
    page.locator("#tab-sql").click()
    expect(box).to_have_value("SELECT 1")

    run(page, "SELECT 2")
    run(page, "SELECT 3")
    box.fill("SELECT 4")
    page.go_back()
    expect(box).to_have_value("SELECT 2")
    expect(page.locator("td")).to_have_text("2")
    page.go_forward()
    expect(box).to_have_value("SELECT 4")

    client.drop_tree(tree.name)
    expect(box).to_have_count(0)
    client.create_tree(tree.name)
    expect(box).to_have_value("SELECT 4")


def test_the_filter_and_follow_last_through_a_query(visit: Visit, tree: rootline.Tree) -> None:
    append(tree, ("crash", "disk full"))
    place = f"{tree.name}?kinds=crash&contains=disk&follow=1"
    page = visit(place)
    page.locator("#tab-sql").click()
    run(page, "SELECT 1")
    expect(page.locator("td")).to_have_text("1")
    page.reload()
    page.locator("#tab-search").click()
    expect(page).to_have_url(re.compile(re.escape(place) + "$"))


def test_a_run_leaves_the_box_as_it_was(visit: Visit, tree: rootline.Tree) -> None:
    page = visit(f"{tree.name}/sql")
    box, query = page.locator("#sql"), "\n" * 50 + "SELECT 1"
    box.fill(query)
    box.evaluate("box => box.style.height = '200px'")
    box.press("ArrowLeft")
    box.press("2")
    shape = "box => [box.offsetHeight, box.scrollTop]"
    before = box.evaluate(shape)
    box.press("Control+Enter")
    expect(page.locator("td")).to_have_text("21")
    assert box.evaluate(shape) == before
    box.press("Control+z")
    expect(box).to_have_value(query)


def test_back_returns_to_the_place_in_a_long_answer(visit: Visit, tree: rootline.Tree) -> None:
    nodes = append(tree, *[("log", "boot")] * 500)
    page = visit(f"{tree.name}/sql")
    run(page, "SELECT id FROM nodes ORDER BY id")
    page.get_by_role("button", name="Show more").click()
    link = page.get_by_role("link", name=str(nodes[350]), exact=True)
    link.click()
    expect(page.locator(".path-view")).to_be_visible()
    page.go_back()
    expect(link).to_be_in_viewport()
