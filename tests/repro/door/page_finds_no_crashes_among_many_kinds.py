"""A tree has 70,000 kinds for coverage, such as `cov:12`, and 30 events of the kind `crash`. `rootline bugs` lists their bug. The page
opens the tree on an empty list.

Promises: G2 (a tree opens on its bugs) and T1.
Cause: crates/server/web/parts/kinds.js, `outcomeKinds`, looks only in the description's `events_by_kind`. That has the first 65,536
kinds by name, and the page passes over its `kinds_truncated`. `faultKinds` does the same.
Expected: the page shows the 30 crashes. --control has 700 kinds.
"""

# Open: page finds no crashes among many kinds
# Needs: chromium

from rig_arrow import *
from rig_door import *

NODES = 70_000
c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url = c.url("query0")
root = tree_of(url, "t", *[("crash", "two leaders")] * 30)
chain(url, "t", NODES, root, [f"cov:{at % 700 if CONTROL else at}" for at in range(NODES)])
assert must(url, "GET", "/v1/trees/t/bugs")["total"] == 30
with browser_page() as page:
    page.goto(f"{url}/#/t/bugs")
    page.locator(".chip").first.wait_for(timeout=90_000)
    is_shown = wait_for(lambda: "30 crashes" in page.locator(".results").inner_text(), 10)
    shown = page.locator(".results").inner_text()
verdict(not is_shown, f"the tree has 30 crashes, and the page says {shown!r}")
