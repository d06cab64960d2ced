"""The web page with kinds of crash that are new or many, and with what arrives or is typed meanwhile."""

import re

from browsing import Visit, copied_link
from playwright.sync_api import Page, Route, expect
from test_web_truth import append

import rootline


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
    page = follow_all_crashes(visit, tree)
    append_with_a_new_kind(page, tree, 1000)
    expect(page.locator(".arrivals-head strong")).to_have_text("1,001 new nodes")


def test_an_arrival_shows_its_event_of_a_new_kind_of_crash(visit: Visit, tree: rootline.Tree) -> None:
    page = follow_all_crashes(visit, tree)
    append_with_a_new_kind(page, tree, 1)
    expect(page.locator(".arrivals")).to_contain_text("use after free")


def test_a_link_that_was_copied_among_the_arrivals_opens_at_its_row(
    visit: Visit, tree: rootline.Tree
) -> None:
    page = visit(f"{tree.name}?follow=1")
    page.locator(".empty").wait_for()
    append(tree, *[("crash", f"number {n}") for n in range(250)])
    page.get_by_text("number 200", exact=True).evaluate("body => body.scrollIntoView()")
    link, other = copied_link(page), page.context.new_page()
    other.goto(link)
    expect(other.get_by_text("number 200", exact=True)).to_be_in_viewport()


def test_an_empty_text_box_filters_by_no_text(visit: Visit, tree: rootline.Tree) -> None:
    append(tree, ("crash", "disk full"), ("crash", "timeout"))
    page = visit(f"{tree.name}?contains=disk&regex=full")
    page.get_by_text("1 node, and no more").wait_for()
    page.locator("#filter-text").fill("")
    page.wait_for_url(lambda url: "contains" not in url)
    page.get_by_text("and no more").wait_for()
    assert "regex" not in page.url
    expect(page.locator(".results footer")).to_have_text("2 nodes, and no more")


def test_the_groups_of_a_hundred_kinds_of_crash_begin_on_the_screen(
    visit: Visit, tree: rootline.Tree
) -> None:
    append(tree, *[(f"assertion_failed_{n}", "") for n in range(100)])
    first = visit(f"{tree.name}/groups").locator(".group").first
    first.wait_for()
    expect(first).to_be_in_viewport()


def test_the_crashes_of_1500_kinds_are_grouped(visit: Visit, tree: rootline.Tree) -> None:
    append(tree, *[(f"assertion_failed_{n}", "") for n in range(1500)])
    expect(visit(f"{tree.name}/groups").locator(".results")).to_contain_text("1,500 crashes")


def test_the_nodes_of_1500_kinds_are_listed_and_followed(visit: Visit, tree: rootline.Tree) -> None:
    append(tree, ("log", "no crash"), *[(f"assertion_failed_{n}", "") for n in range(1500)])
    page = visit(f"{tree.name}/groups?follow=1")
    expect(page.locator(".results")).to_contain_text("1,500 crashes")
    append(tree, ("assertion_failed_1499", ""))
    expect(page.locator(".group .kind").first).to_have_text("assertion_failed_1499")
    page.locator("#tab-search").click()
    expect(page.locator(".results footer")).to_contain_text("100 nodes so far")
    append(tree, ("log", "no crash"), ("panic", "late"))
    expect(page.locator(".arrivals .body")).to_have_text(["late"])
    expect(page.get_by_text("no crash")).to_have_count(0)


def test_a_request_that_is_too_long_is_no_outage(visit: Visit, tree: rootline.Tree) -> None:
    expect(visit(f"{tree.name}?contains={'x' * 40_000}").get_by_role("alert").first).to_contain_text(
        "too long"
    )


def test_the_latest_arrivals_stay_first_when_a_new_kind_comes(visit: Visit, tree: rootline.Tree) -> None:
    page = follow_all_crashes(visit, tree)
    with tree.writer(linger=3600) as w:
        for n in range(400):
            w.append(None, [("crash", f"number {n}"), ("asan", "")])
    expect(page.locator(".arrivals .node").first).to_contain_text("asan")
    append(tree, ("panic", "the last"))
    expect(page.locator(".arrivals .node")).to_contain_text(
        ["the last", *[f"number {n}" for n in range(399, 100, -1)]]
    )
    expect(page.locator(".arrivals-head strong")).to_have_text("401 new nodes")


def test_a_signal_that_was_sent_and_a_sanitizers_coverage_are_no_crashes(
    visit: Visit, tree: rootline.Tree
) -> None:
    crashes = ["SIG_KILL", "sanitizer", "sanitizer_report", "thread-sanitizer"]
    others = ["fault_sigkill", "send_SIGKILL", "SIGKILL_sent", "sanitizer_coverage", "enable_sanitizers"]
    append(tree, *[(kind, "") for kind in crashes + others])
    expect(visit(f"{tree.name}/groups").locator(".group .kind")).to_have_text(crashes)


def test_an_emoji_is_drawn_whole_and_a_stray_selector_is_not(visit: Visit, tree: rootline.Tree) -> None:
    whole = "\u26a0\ufe0f \U0001f469\u200d\U0001f4bb 1\ufe0f\u20e3"
    append(tree, ("crash", whole + " 1\ufe0f \u26a0\ufe0f\ufe0f"))
    assert visit(tree.name).locator(".body").text_content() == whole + " 1\\ufe0f \u26a0\ufe0f\\ufe0f"


def test_text_that_was_not_applied_stays_behind(visit: Visit, tree: rootline.Tree) -> None:
    append(tree, ("crash", "disk full"))
    page = visit(tree.name)
    page.locator("#filter-text").fill("half a thought")
    page.get_by_text("disk full").click()
    expect(page.locator("h1")).to_contain_text("Path to")
    expect(page.locator("#filter-text")).to_have_value("")


def test_a_list_of_nodes_does_not_stay_under_a_count_of_none(
    page: Page, visit: Visit, tree: rootline.Tree
) -> None:
    def describe_first(route: Route) -> None:
        empty = route.fetch()
        append(tree, ("crash", "just after"))
        route.fulfill(response=empty)

    page.route(re.compile(rf"/v1/trees/{tree.name}\??$"), describe_first, times=1)
    visit(f"{tree.name}/groups?kinds=crash")
    expect(page.locator(".results")).to_contain_text("just after")
    expect(page.locator(".facts")).to_contain_text("1 node")


def test_nodes_lists_a_new_kind_of_crash_that_comes_just_after_the_description(
    page: Page, visit: Visit, tree: rootline.Tree
) -> None:
    def append_first(route: Route) -> None:
        append(tree, ("panic", "just after"))
        route.continue_()

    append(tree, ("crash", "old"))
    page.route(re.compile("since=now"), append_first, times=1)
    visit(f"{tree.name}?kinds=crash&implied=crash&follow=1")
    expect(page.locator(".results .body")).to_contain_text(["just after"])
    expect(page.locator(".results .body")).to_have_count(2)


def test_the_later_ending_in_a_name_counts_unless_it_is_denied(visit: Visit, tree: rootline.Tree) -> None:
    crashes = [
        "asserted",
        "case_no_3_failed",
        "errored",
        "failing",
        "opt_pass_crash",
        "panicking",
        "pass_failed",
    ]
    passes = ["assert_ok", "crash_test_ok", "passed_assertion", "passed_without_errors"]
    with tree.writer() as w:
        root = w.append(None, [("log", "")])
        for kind in [*crashes, *passes, "not_ok", "no_errors"]:
            w.append(root, [(kind, "")])
    expect(visit(f"{tree.name}/groups").locator(".group .kind")).to_have_text(crashes)
    share = visit(f"{tree.name}/path/{root}").locator(".outcome-lane .total[title]")
    expect(share).to_have_attribute("title", re.compile("7 of 11"))
