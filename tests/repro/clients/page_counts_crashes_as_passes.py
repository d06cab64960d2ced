"""A compiler's fuzzer ends 5 runs with `crash`, 20 with `opt_pass_crash`, 10 with `errored` and 5 with `pass`.

The page says "5 crashes". On a path it says that 5 of 30 runs crash, since the 20 are counted as passes, with a green ✓.

Promise: G3 (web.md: "A kind counts as a crash if a whole word of its name is `crash`, ... `error`, ... or a form of one").
Cause: crates/server/web/parts/kinds.js. `soundsLikeCrash` yields to any word of a pass, as in `pass_failed` too, which the docs
do not say. `CRASH_WORDS` lacks the forms `errored`, `asserted`, `failing`, `crashing` and `panicking`.
Expected: 35 crashes, and 35 of 40 runs.
--control: the kinds are `opt_stage_crash` and `error`.
"""

# Needs: chromium

import rootline
from playwright.sync_api import sync_playwright
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url = c.url("query0")
kinds = ("opt_stage_crash", "error") if "--control" in sys.argv else ("opt_pass_crash", "errored")
with rootline.Client(url).create_tree("t").writer() as w:
    root = w.append(None, [("log", "boot")])
    for kind, runs in zip(("crash", *kinds, "pass"), (5, 20, 10, 5)):
        for _ in range(runs):
            w.append(root, [(kind, "the end")])
with sync_playwright() as playwright:
    page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
    page.goto(f"{url}/#/t/groups")
    summary = page.locator(".results-head h2", has_text="message").inner_text()
    page.goto(f"{url}/#/t/path/{root}")
    share = page.locator(".outcome-lane .total[title]").get_attribute("title")
print(summary, share, sep="\n")
verdict(
    not summary.startswith("35 crashes") or "35 of 40" not in share,
    f"35 of 40 runs crash; {summary}; {share}",
)
