"""A tree has 40 events of the kind `crash`, in two bugs, and 5 of the kind `panic`. The page says "45 crashes, 3 bugs". After
`prune --keep panic` it says "5 crashes, 1 bug", with no notice that any are left out. `rootline bugs` still counts the 40.

Promises: E6 (after a pruning bugs keep their counts, and other such questions give `removed`) and G2 (a tree opens on its bugs).
Cause: crates/server/web/parts/kinds.js, `outcomeKinds`, takes only the kept kinds of a pruned tree, and adds `crash` only if none of
them sounds like one.
Expected: the Bugs tab shows the two bugs, or says that pruning has removed crashes. --control keeps both kinds.
"""

# Open: page hides the bugs of a pruned tree
# Needs: chromium

from rig_door import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url = c.url("query0")
tree_of(url, "t", *[("crash", "two leaders"), ("crash", "disk full")] * 20, *[("panic", "overflow")] * 5)
with browser_page() as page:

    def summary():
        page.goto("about:blank")
        page.goto(f"{url}/#/t/bugs")
        return page.locator(".results-head h2", has_text="bug").inner_text()

    before = summary()
    must(url, "POST", "/v1/trees/t/close")
    code, said = run("prune", "t", "--keep", "crash,panic" if CONTROL else "panic", "--yes", "--url", url)
    assert code == 0 and must(url, "GET", "/v1/trees/t/bugs")["total"] == 40, said
    after, shown = summary(), page.locator("#view").inner_text()
print(before, after, shown.split("\n"), sep="\n")
verdict(
    "two leaders" not in shown and not re.search("remov|left out|pruning", shown, re.IGNORECASE),
    f'the page went from "{before}" to "{after}" without a notice, while the API still has the 40',
)
