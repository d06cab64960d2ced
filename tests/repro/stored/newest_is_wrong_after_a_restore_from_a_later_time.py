"""A tree is backed up from a cluster whose time is an hour ahead, and restored into a cluster whose time is right.

Promises X8 (a group's `newest` was committed last) and F1 (a wrong clock costs no answer).
Cause: `newest` goes by the slots' stamps, and the restored ones are later than any that the new cluster gives.

Expected: after an acknowledgement, `newest` is that node. --control leaves the first store's clock alone.
"""

from datetime import timedelta
from email.utils import format_datetime, parsedate_to_datetime

import rig_store
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url, store, ahead = c.url("query0"), c.url("store0"), timedelta(hours=0 if "--control" in sys.argv else 1)


def with_wrong_clock(*request):
    status, body, headers = call(*request)
    if "Last-Modified" in headers:
        stamp = parsedate_to_datetime(headers["Last-Modified"]) + ahead
        headers.replace_header("Last-Modified", format_datetime(stamp, usegmt=True))
    return status, body, headers


def crash(url):
    id = stream(url, "t")
    append(url, "t", [node(id, None, ("crash", "x"))])
    return str(id)


rig_store.call = with_wrong_clock
early = rig_store.Node("ingest", "s3://rootline/ahead", rig_store.Proxy(store).url).url
must(early, "PUT", "/v1/trees/t")
crash(early)
for verb, prefix in (("backup", "s3://rootline/ahead"), ("restore", "s3://rootline")):
    code, said = run(verb, "t", "--store", prefix, "--endpoint", store, "--backups", "s3://backups")
    assert code == 0, said
must(url, "PUT", "/v1/trees/t?partitions=16")  # so that the two crashes are in different logs
time.sleep(3)
last = crash(url)
group = must(url, "GET", "/v1/trees/t/counts")["groups"][0]
assert group["count"] == 2, group
verdict(group["newest"] != last, f"the last crash is {last}, and counts name {group['newest']} as the newest")
