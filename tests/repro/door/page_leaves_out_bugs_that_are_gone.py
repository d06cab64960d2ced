"""Monday has a crash and a panic. Tuesday has only the crash, and Wednesday neither. Against Monday the page lists no bug as
gone for either, and for the clean night says "No kind of event is named like a crash".

Promises T2 and G2: a bug that only the earlier tree has is `gone` or `unseen`.
Cause: crates/server/web/views/bugs.js takes the kinds from this tree's description alone, and asks nothing if there are none.
Right: one and two such bugs. The control names the kinds in the address.
"""

# Needs: chromium

from rig_door import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, gone = c.url("query0"), []
tree_of(url, "raft-monday", ("crash", "two leaders"), ("panic", "lost write"))
tree_of(url, "raft-tuesday", ("crash", "two leaders"))
tree_of(url, "raft-wednesday")
with browser_page() as page:
    for tree in ("raft-tuesday", "raft-wednesday"):
        page.goto("about:blank")
        page.goto(f"{url}/#/{tree}/bugs?against=raft-monday{'&kinds=crash,panic' * CONTROL}")
        page.locator(".bug").or_(page.get_by_text("No kind of event")).first.wait_for()
        gone.append(page.locator(".bug.absent").count())
verdict(gone != [1, 2], f"the page lists {gone[0]} of 1 and {gone[1]} of 2 bugs that only Monday has")
