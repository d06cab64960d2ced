"""A tree is dropped while the page shows it. The page says that there is no such tree, and above that it still shows the tree's kinds,
each with its number of "events in the whole tree".

Promise: W2 (reads stop within 10 s of a drop).
Cause: crates/server/web/api.js keeps `descriptions` by name for good. parts/filter-bar.js draws `lastDescription`, and main.js,
`showError`, leaves the bar in place.
Expected: no count of the dropped tree is left. --control loads the page again.
"""

# Open: page keeps a dropped trees counts
# Needs: chromium

from rig_door import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url = c.url("query0")
tree_of(url, "t", *[("crash", "two leaders")] * 7)
with browser_page() as page:
    page.goto(f"{url}/#/t/bugs")
    page.locator(".bug").wait_for()
    must(url, "DELETE", "/v1/trees/t")
    page.locator(".bug").wait_for(state="detached")
    if CONTROL:
        page.reload()
    page.get_by_role("alert").first.wait_for()
    wait_for(lambda: not page.locator(".chip").count(), 12)
    chips = [chip.get_attribute("title") for chip in page.locator(".chip").all()]
    print(page.locator("#view").inner_text().split("\n"))
verdict(chips, f"12 s after the page saw the drop, it still shows {chips}")
