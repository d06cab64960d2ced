"""The store's clock is set back by an hour while the nodes are down, and then forward by two while they restart one by one.

Promises X8 (a group's `newest` was committed last) and F1 (a wrong clock costs no answer).
Cause: a node that starts took its time from the store, so later slots got earlier stamps.

Expected: after each acknowledgement, `newest` is that node. --control leaves the store's clock alone.
The stand-in never lets its stamps go back, so a proxy shifts its `Last-Modified` headers.
"""

from datetime import timedelta
from email.utils import format_datetime, parsedate_to_datetime

import rig_store
from rig import *

c = Cluster("--ingest", "2", "--query", "1", "--compact", "1", *INSTANT, "--memory", "512MiB")
url, store, ahead, wrong = c.url("query0"), c.url("store0"), timedelta(), []
nodes = [name for name in c.procs if name != "store0"]


def with_wrong_clock(*request):
    status, body, headers = call(*request)
    if "Last-Modified" in headers:
        stamp = parsedate_to_datetime(headers["Last-Modified"]) + ahead
        headers.replace_header("Last-Modified", format_datetime(stamp, usegmt=True))
    return status, body, headers


def restart(names, hours):
    global ahead
    ahead = timedelta(hours=0 if "--control" in sys.argv else hours)
    for name in names:
        c.stop(name)
        c.procs[name]["command"] = [word.replace(store, proxy.url) for word in c.procs[name]["command"]]
    for name in names:
        c.start(name)


def crash_in_each_stream(when):
    for at, id in enumerate(ids):
        append(url, "t", [node(id, None, ("crash", "x"))])
        ids[at] += 1
        if must(url, "GET", "/v1/trees/t/counts")["groups"][0]["newest"] != str(id):
            wrong.append(when)


rig_store.call, proxy = with_wrong_clock, rig_store.Proxy(store)
must(url, "PUT", "/v1/trees/t")
ids = [stream(url, "t") for _ in range(8)]
crash_in_each_stream("at first")
restart(nodes, -1)
crash_in_each_stream("set back")
for name in nodes:
    restart([name], 1)
    crash_in_each_stream("set forward")
verdict(wrong, f"{len(wrong)} counts name an older node as the newest: {sorted(set(wrong))}")
