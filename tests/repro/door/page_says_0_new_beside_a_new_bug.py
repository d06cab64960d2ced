"""A bug that the earlier tree lacks is marked as known. The page's heading says "1 crash, 1 bug, 0 new", and the only row below it has
the badge `new`.

Promises: T2 (`new` means that the earlier tree lacks the bug) and G2.
Cause: crates/server/web/views/bugs.js, `#show`, calls `new_bugs` "new", which leaves out bugs that have a status. bugs/bug-row.js,
`badges`, shows the trend under the same word.
Expected: the heading counts as many new bugs as have that badge, or calls its count something else. --control makes no mark.
"""

# Open: page says 0 new beside a new bug
# Needs: chromium

from rig_door import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url = c.url("query0")
tree_of(url, "raft-a")
tree_of(url, "raft-b", ("crash", "two leaders"))
if not CONTROL:
    signature = must(url, "GET", "/v1/trees/raft-b/bugs")["bugs"][0]["signature"]
    must(url, "PUT", f"/v1/trees/raft-b/bugs/{signature}/mark?status=known")
with browser_page() as page:
    page.goto(f"{url}/#/raft-b/bugs?against=raft-a")
    summary = page.locator(".results-head h2", has_text="bug").inner_text()
    badges = page.locator(".badge").all_text_contents()
verdict(
    summary.endswith(" 0 new") and "new" in badges, f'"{summary}" stands above a bug with the badges {badges}'
)
