"""The user leaves a path on the page while it still scrolls. The browser's console gets the error
"<rect> attribute width: A negative value is not valid". Nothing on the screen is wrong.

Promise: G3 (the strip of a path).
Cause: crates/server/web/path/node-list.js, the timer in `onscroll`, reports the position after the view is removed. All rows then have
the offset 0, so `top` is the last row and `bottom` the first, and path/strip.js, `showPosition`, subtracts them.
Expected: no error in the console. --control leaves without scrolling.
"""

# Open: leaving a path draws a negative width
# Needs: chromium

from rig_door import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, errors = c.url("query0"), []
root, first = tree_of(url, "t", ("crash", "two leaders")), stream(url, "t")
append(url, "t", [node(first + at, first + at - 1 if at else root, ("log", "step")) for at in range(300)])
with browser_page() as page:
    page.on("console", lambda message: message.type == "error" and errors.append(message.text))
    for _ in range(3):
        page.goto(f"{url}/#/t/path/{first + 299}")
        page.locator(".outcome-lane .total[title]").wait_for()
        page.wait_for_timeout(500)
        if not CONTROL:
            page.locator(".scroller").evaluate("list => setInterval(() => (list.scrollTop -= 5), 10)")
        page.click("#crumbs a")
        page.locator(".bug").wait_for()
        page.wait_for_timeout(500)
verdict(errors, f"the console has {len(errors)} errors: {errors[:1]}")
