"""Each of a path's 150 nodes has a snapshot of 700 kB, mostly zeros. That is 40 kB in the store, and Python reads it at once.

The page never shows a row. It says "The cluster cannot answer now. The reply (HTTP 200) was not whole", and fetches the same
630 MB again every few seconds, for as long as the tab is open.

Promise: G5 and G6 (web.md: the Path view shows "every node from the root", and "a long body is cut short"). The error is false,
since the cluster has answered. This was fixed for Save, and not for the rows.
Cause: crates/server/web/path/source.js, `#read`, asks for 150 to 600 nodes whatever their size. The JSON passes the longest
string that Chromium has (537 MB), and request.js, `requestOnce`, takes that for an outage.
Expected: the leaf's row shows.
--control: the snapshots have 7 kB.
"""

# By hand: the browser takes over 1 GB.
# Needs: chromium

import rootline
from playwright.sync_api import sync_playwright
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, size, leaf = c.url("query0"), 7_000 if "--control" in sys.argv else 700_000, None
with rootline.Client(url).create_tree("t").writer() as w:
    for step in range(150):
        leaf = w.append(leaf, [("state", bytes(size) + b"%d" % step)])
    leaf = w.append(leaf, [("crash", "disk full")])
with sync_playwright() as playwright:
    page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
    page.goto(f"{url}/#/t/path/{leaf}")
    first = page.locator(f'.node[data-id="{leaf}"], .pane-rows .notice.error').first
    said = " ".join(first.inner_text(timeout=120_000).split())
print(said)
verdict("disk full" not in said, f"a healthy cluster's path shows only: {said}")
