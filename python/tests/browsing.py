"""Fixtures and helpers for the tests of the web page, which run in Chromium against a real query node."""

import re
import shutil
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest
from cluster import Cluster, append_chain
from playwright.sync_api import Browser, Locator, Page, expect, sync_playwright

import rootline

CHROMIUM = shutil.which("chromium") or shutil.which("chromium-browser") or shutil.which("google-chrome")
expect.set_options(timeout=30_000)

DEPTH, FORK = 400_000, 399_000
TRACE = "index out of bounds\r\n" + "\r\n".join(
    f"  {n}: replica::apply at src/log.rs:{n}" for n in range(200)
)
Visit = Callable[[str], Page]


@dataclass
class Campaign:
    trunk: list[int]
    crash: int
    passed: int


@pytest.fixture(scope="session")
def deep(client: rootline.Client) -> Campaign:
    with client.create_tree("deep").writer() as w:
        trunk = append_chain(w, None, DEPTH)
        crash = w.append(trunk[-1], [("crash", "disk full")], key="run 7+#")
        passed = w.append(append_chain(w, trunk[FORK], 250)[-1], [("pass", "all good")], key="run 8")
        for _ in range(2):
            w.append(trunk[0], key="twin")
    return Campaign(trunk, crash, passed)


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    if not CHROMIUM:
        pytest.skip("the web page's tests need chromium on the PATH")
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=CHROMIUM)


@pytest.fixture
def page(browser: Browser) -> Iterator[Page]:
    """Fails the test if a script throws or the content security policy is broken."""
    problems: list[str] = []
    with browser.new_context(permissions=["clipboard-read", "clipboard-write"]) as context:
        page = context.new_page()
        page.on("pageerror", lambda error: problems.append(str(error)))
        page.on(
            "console", lambda line: problems.append(line.text) if "Security Policy" in line.text else None
        )
        yield page
    assert problems == []


@pytest.fixture
def visit(page: Page, cluster: Cluster) -> Visit:
    def visit(place: str) -> Page:
        page.goto(f"{cluster.url}/#/{place}")
        return page

    return visit


def row(within: Page | Locator, depth: int) -> Locator:
    return within.locator(f'.node[data-depth="{depth}"]')


def depths(page: Page) -> list[int]:
    expect(page.locator('.node-list[aria-busy="false"]')).to_be_visible()
    return list(page.locator(".scroller .node").evaluate_all("rows => rows.map(row => +row.dataset.depth)"))


def depths_in_view(page: Page) -> list[int]:
    return [int(n.replace(",", "")) for n in re.findall(r"\d[\d,]*", page.locator(".position").inner_text())][
        :2
    ]


def wait_for_strip(page: Page) -> None:
    """Until it is whole, the list and its scrollbar change their height."""
    expect(page.locator("[data-kind]").first).to_be_attached()
    expect(page.locator(".outcome-lane")).to_be_attached()


def marked(page: Page, depth: int) -> Locator:
    return row(page, depth).and_(page.locator(".marked"))


def clipboard(page: Page) -> str:
    return str(page.evaluate("navigator.clipboard.readText()"))


def copied_link(page: Page) -> str:
    page.locator("#copy-link").click()
    expect(page.locator("#copy-link")).to_have_text("Copied")
    return clipboard(page)


def saved(page: Page, file_format: str) -> Path:
    page.get_by_role("button", name="Save").click()
    with page.expect_download(timeout=120_000) as download:
        page.get_by_role("button", name=file_format).click()
    page.keyboard.press("Escape")
    return download.value.path()
