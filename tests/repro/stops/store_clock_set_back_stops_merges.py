"""The store's clock was a day ahead and is put right. Nothing merges the log any more, and appends get 429 until that day has passed.

Promises F8 (every call has an answer within 60 s of the last fault), F1 (a clock that is a day wrong), L4 (a log is merged after 10 s),
L6 (appends resume by themselves); promises.md: "No argument below rests on a clock". The compact node is healthy, and no restart helps.
Cause: nodes stamp slots with the store's time. `compact/policy.rs::is_on_time` takes the age of the last full run, which `Runtime::age`
clamps to 0 when the stamp is in the future. So the keeper (`compact/visit.rs`, `is_merged_elsewhere`) thinks for ever that the owner is
about to merge, and neither follows nor merges the log. An ingest node under 1.7 GiB never does.
Right: the log is merged, and appends go on. --control gives the store the right time throughout.
The stand-in never lets its stamps go back, so a proxy shifts its `Last-Modified` headers, as the clock of MinIO's or Ceph's machine would.
"""

from datetime import timedelta
from email.utils import format_datetime, parsedate_to_datetime

import rig_store
from rig_arrow import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, store, ahead = c.url("ingest0"), c.url("store0"), timedelta()


def with_wrong_clock(*request):
    status, body, headers = call(*request)
    if "Last-Modified" in headers:
        headers.replace_header(
            "Last-Modified",
            format_datetime(parsedate_to_datetime(headers["Last-Modified"]) + ahead, usegmt=True),
        )
    return status, body, headers


def set_clock(days):
    """Nodes ask the store's time when they start, and otherwise only now and then."""
    global ahead
    ahead, names = timedelta(days), ["ingest0", "query0", "compact0"]
    for name in names:
        c.stop(name)
        c.procs[name]["command"] = [word.replace(store, proxy.url) for word in c.procs[name]["command"]]
    for name in names:
        c.start(name)


rig_store.call, proxy = with_wrong_clock, rig_store.Proxy(store)
partition = lambda: must(url, "GET", "/v1/trees/t/status")["partitions"][0]
set_clock(0 if "--control" in sys.argv else 1)
must(url, "PUT", "/v1/trees/t?partitions=1")
at = stream(url, "t")
put(url, "t", at, [NONE] * 16, "log", [os.urandom(1 << 20) for _ in range(16)])  # one full run
assert wait_for(lambda: partition()["log_slots"] == 0, 40)
set_clock(0)

at, saved = at + 16, 0
try:
    for saved in range(3000):
        append(url, "t", [node(at + saved, None, ("log", "step"))], patience=70)
    refusal = None
except RuntimeError as error:
    refusal = error
print(partition(), refusal or "", sep="\n")
verdict(refusal, f"after {saved} appends, the next is refused for over 70 s, beside an idle compact node")
