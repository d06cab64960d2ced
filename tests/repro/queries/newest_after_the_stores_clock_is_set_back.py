"""X8 and F1: a group's `newest` is the node that was committed last, and a wrong clock never costs a right answer.

The store's clock is set back by an hour, and the nodes restart. For the next hour every count gives a node from before the
step as `newest`, also where the later node is its child in the same stream and the same log. The stand-in's stamps never
go back, so a proxy moves its `Last-Modified`.

Cause: a cluster that starts takes its time from the store (crates/engine/base/src/base/clock.rs, `agree_with`), a slot is stamped with that
time even if it is before the stamp of the slot before (ingest/log.rs), and counts compare the stamps' times first.

Expected: the child. --control restarts everything with the clock as it was.
"""

from datetime import timedelta
from email.utils import format_datetime, parsedate_to_datetime

import rig_store
from rig_store import *


def with_earlier_time(*request):
    status, data, headers = call(*request)
    if "Last-Modified" in headers:
        earlier = parsedate_to_datetime(headers["Last-Modified"]) - timedelta(
            hours="--control" not in sys.argv
        )
        headers.replace_header("Last-Modified", format_datetime(earlier, usegmt=True))
    return status, data, headers


c = Cluster(*SMALL, *INSTANT, "--memory", "256MiB")
url = c.url("query0")
must(url, "PUT", "/v1/trees/t")
first = stream(url, "t")
append(url, "t", [node(first, None, ("crash", "oom"))])
rig_store.call, proxy, names = with_earlier_time, Proxy(c.url("store0")), ("compact0", "ingest0", "query0")
for name in names:
    c.stop(name)
    c.procs[name]["command"] = [word.replace(c.url("store0"), proxy.url) for word in c.procs[name]["command"]]
for name in names:
    c.start(name)
time.sleep(5)
append(url, "t", [node(first + 1, first, ("crash", "oom"))])
(group,) = must(url, "GET", "/v1/trees/t/counts?kinds=crash")["groups"]
verdict(str(first + 1) not in json.dumps(group["newest"]), f"the parent is newer than its child: {group}")
