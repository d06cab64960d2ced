"""The user compares a tree's bugs with an earlier tree's, and hides the known ones. After a look at "By message", a click on "Bugs"
shows them with no comparison and nothing hidden. The kinds and Follow do last from tab to tab.

Promise: G4 (the address holds the whole view).
Cause: crates/server/web/tree/head.js, `#showTabs`, puts only `kinds` and `follow` into the tabs' links.
Expected: the bug still shows as `new`. --control returns with the browser's Back.
"""

# Open: page loses the comparison between tabs
# Needs: chromium

from rig_door import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url = c.url("query0")
tree_of(url, "raft-a")
tree_of(url, "raft-b", ("crash", "two leaders"))
with browser_page() as page:
    page.goto(f"{url}/#/raft-b/bugs?against=raft-a&hide=known,fixed")
    page.locator(".badge.new").wait_for()
    page.click("#tab-groups")
    page.locator(".results-head h2", has_text="message").wait_for()
    if CONTROL:
        page.go_back()
    else:
        page.click("#tab-bugs")
    summary, address = page.locator(".results-head h2", has_text="bug").inner_text(), page.url
verdict("1 new" not in summary, f'back on Bugs, the page shows "{summary}" at #{address.split("#")[1]}')
