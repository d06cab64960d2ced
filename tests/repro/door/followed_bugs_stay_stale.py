"""The Bugs tab follows `raft-b` against `raft-a`, which is still running. It shows one bug as `new`. Then `raft-a` gets the same crash,
and someone marks the bug as known. 15 s later the page still says "1 new", and shows no mark.

Promises: G5 (following) and T2 (a bug that both trees have is `ongoing`).
Cause: crates/server/web/views/bugs.js, `start`, asks for the bugs again only when this tree's count of crashes has changed.
Expected: the bug shows as `ongoing` and `known`. --control also appends a crash to the followed tree.
"""

# Open: followed bugs stay stale
# Needs: chromium

from rig_door import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, crash = c.url("query0"), ("crash", "two leaders")
tree_of(url, "raft-a")
tree_of(url, "raft-b", crash)
signature = must(url, "GET", "/v1/trees/raft-b/bugs")["bugs"][0]["signature"]
with browser_page() as page:
    page.goto(f"{url}/#/raft-b/bugs?against=raft-a&follow=1")
    page.locator(".badge.new").wait_for()
    tree_of(url, "raft-a", crash)
    must(url, "PUT", f"/v1/trees/raft-b/bugs/{signature}/mark?status=known")
    if CONTROL:
        tree_of(url, "raft-b", crash)
    is_fresh = wait_for(lambda: page.locator(".badge").all_text_contents() == ["ongoing", "known"], 15)
    shown = page.locator(".results-head h2").inner_text(), page.locator(".badge").all_text_contents()
verdict(not is_fresh, f"the bug is ongoing and known, and the page that follows it shows {shown}")
