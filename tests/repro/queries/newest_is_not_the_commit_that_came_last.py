"""X8: a group's `newest` is the node that was committed last.

The store takes a second for the write of one crash. Meanwhile another crash is saved in another partition, and a count and a
search show that one alone. Then the slow write lands, and the search's `since` gives it as committed later. Counts go on
naming the other as `newest`. Every clock is right, and no node fails.

Cause: a slot is stamped before it is sent (ingest/log.rs, `write`), and counts compare stamps. So appends that overlap are
ordered by when their writes began.

Expected: the crash that the follower got last. --control lets the slow write land before the other is sent.
"""

# Open: of appends that overlap, `newest` is the one whose write began last

from rig_store import *

T = "/v1/trees/t"

c = Cluster(*SMALL, *INSTANT)
url, store = c.url("ingest0"), c.url("store0")
must(url, "PUT", T + "?partitions=2")
slow, quick = stream(url, "t"), stream(url, "t")
append(url, "t", [node(slow, None)])
(number,) = (p["partition"] for p in must(url, "GET", T + "/status")["partitions"] if p["nodes"])
log = sorted(set(map(log_of, stored_slots(store))))[number]

c.faults(hold={"method": "PUT", "key_contains": log, "count": 100, "at": "request"})
saved = ThreadPoolExecutor().submit(append, url, "t", [node(slow + 1, slow, ("crash", "oom"))])
assert wait_for(lambda: must(store, "GET", "/_stats")["held"], 20, pause=0.02)
if "--control" in sys.argv:
    c.faults()
    saved.result()
append(url, "t", [node(quick, None, ("crash", "oom"))])
first = must(url, "GET", T + "/events?kinds=crash")
c.faults()
saved.result()
later = must(url, "GET", f"{T}/events?kinds=crash&since={first['since']}")["nodes"]
last = later[0]["id"] if later else str(quick)
(group,) = must(url, "GET", T + "/counts?kinds=crash")["groups"]
verdict(group["newest"] != last, f"{last} was committed last, and counts give {group}")
