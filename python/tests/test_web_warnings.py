"""The page says when a tree is about to go, and when a save has failed because it went."""

import pytest
from browsing import Visit
from playwright.sync_api import Page, Route, expect
from test_web_truth import append

import rootline


def make_due(page: Page, tree: rootline.Tree) -> None:
    """A tree that was really due would be dropped while a slow test looks at it."""

    def describe(route: Route) -> None:
        due = {"policy": {"after_s": 86_400, "drop": True}, "policy_due": True, "policy_due_s": 11_000}
        route.fulfill(json=route.fetch().json() | due)

    page.route(f"**/v1/trees/{tree.name}?", describe)


def test_every_view_of_a_due_tree_says_how_long_is_left(visit: Visit, tree: rootline.Tree) -> None:
    (node,) = append(tree, ("crash", "disk full"))
    (bug,) = tree.bugs().bugs
    warning = f"{tree.name} is due to be dropped in about 3 h"
    page = visit(f"{tree.name}/bugs")
    expect(page.locator(".bug")).to_be_visible()
    expect(page.locator("#due")).to_be_hidden()
    make_due(page, tree)
    expect(page.get_by_text(warning)).to_be_visible()
    for view in ("sql", f"path/{node}", f"bugs/{bug.signature}"):
        visit(f"{tree.name}/{view}").reload()
        expect(page.get_by_text(warning)).to_be_visible()
    visit("").get_by_label("Filter by name").fill(tree.name)
    expect(page.locator(".tree-card .due")).to_have_text("due to be dropped in about 3 h")
    expect(page.locator("#due")).to_be_hidden()
    page.unroute_all(behavior="ignoreErrors")


@pytest.mark.parametrize("is_created_again", [False, True])
def test_a_failed_save_is_told_of_after_its_tree_has_gone(
    visit: Visit, client: rootline.Client, tree: rootline.Tree, is_created_again: bool
) -> None:
    append(tree, ("log", "boot"))
    page = visit(tree.name)
    expect(page.locator(".results .body")).to_be_visible()
    error = {"code": "bad_request", "message": "the cursor is of another tree"}
    page.route("**/events?*limit=10000*", lambda route: route.fulfill(status=400, json={"error": error}))
    page.get_by_role("button", name="Save").click()
    page.get_by_role("button", name="CSV").click()
    expect(page.get_by_text("Nothing was saved")).to_be_visible()
    client.drop_tree(tree.name)
    if is_created_again:
        client.create_tree(tree.name)
    expect(page.locator("#saves")).to_contain_text("Nothing was saved")
