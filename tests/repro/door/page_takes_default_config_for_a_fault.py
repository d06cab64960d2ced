"""Runs crash after the fault `partition`. A node that restarts also logs an event of the kind `default_config`, and so does each just
before it crashes. `rootline causes` names the partition. The page seeks causes among `default_config` too, and shows that as the cause.

Promises: G2 (the page leads to a bug's causes, with its faults marked), and docs/web.md (the *words* `fault`, `inject`, `nemesis` and
`chaos` mean a fault).
Cause: crates/server/web/parts/kinds.js, `faultKinds`, tests /fault/ against any part of the name, and not whole words as `lastPlaceOf` does.
Expected: the page's first cause is the partition. --control names the kind `initial_config`.
"""

# Open: page takes default config for a fault
# Needs: chromium

from rig_door import *

KIND = "initial_config" if CONTROL else "default_config"
c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url = c.url("query0")
must(url, "PUT", "/v1/trees/t?partitions=1")
first, nodes = stream(url, "t"), []
for number in range(1000):
    fault, crashes = "partition" if number % 8 == 0 else "delay", number % 16 == 0
    ending = [(KIND, "loaded"), ("crash", "two leaders")] if crashes else [("log", "step"), ("pass", "done")]
    for depth, event in enumerate([("log", "boot"), ("fault", fault), ("log", "step"), *ending]):
        id = first + len(nodes)
        nodes.append(node(id, id - 1 if depth else None, event))
append(url, "t", nodes)
signature = must(url, "GET", "/v1/trees/t/bugs")["bugs"][0]["signature"]
by_default = [cause["events"] for cause in must(url, "GET", f"/v1/trees/t/bugs/{signature}/causes")["causes"]]
assert "partition" in str(by_default[0]), by_default
with browser_page() as page:
    page.goto(f"{url}/#/t/bugs/{signature}")
    shown = page.locator(".cause-card .steps").first.inner_text()
verdict(
    "partition" not in shown or "loaded" in shown, f"the cause is {by_default}, and the page shows {shown!r}"
)
