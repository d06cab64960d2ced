"""The only compact node gets garbled bytes for its reads of data files, so each of its jobs fails within a second. The owner merges the log, but never
gets to archive a run. At 96 runs, appends get 429 for as long as that compact node lives. Killing it cures that.

Promise L7, and docs/internals/promises.md (5): "Compact nodes serve, and cannot finish their jobs: after 14 s the owner revokes the claims that its appends
will wait for, and does those jobs".

Cause: jobs/worker.rs, update, gives up a failed job and claims the same work again in one swap, under a new id. So the oldest run is never free,
and no claim is ever 14 s old (compact/visit.rs, is_stuck). Only the log's merge is judged by progress (is_left_waiting).

Expected: the owner archives, and appends go on.
--control refuses those reads, so that each job lasts long."""

# By hand: It takes five minutes and 1.5 GB of disk.

import rig_arrow
import rig_store
from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "2GiB")
url = c.url("ingest0")
c.stop("compact0", signal.SIGTERM)
reads_data = lambda method, path: method == "GET" and "/data/" in path


def garbling(store, method, path, *rest):
    status, data, headers = call(store, method, path, *rest)
    return status, bytes(len(data)) if status < 300 and reads_data(method, path) else data, headers


def answer(method, path, _):
    if "--control" in sys.argv and reads_data(method, path):
        return s3_error(403, "AccessDenied", "Access Denied")


rig_store.call = garbling
compact = Node("compact", "s3://rootline", Proxy(c.url("store0"), answer).url)
must(url, "PUT", "/v1/trees/t?partitions=1")
id, bodies = stream(url, "t"), [os.urandom(1 << 20) for _ in range(13)]
partition = lambda: must(url, "GET", "/v1/trees/t/status")["partitions"][0]


def saves_a_run(patience):
    global id
    batch = rig_arrow.batch(id, [rig_arrow.NONE] * 13, bodies=bodies)
    send = lambda: call(url, "POST", "/v1/trees/t/nodes", batch, {"Content-Type": ARROW})[0] == 200
    if not wait_for(send, patience):
        return False
    id += 13
    wait_for(lambda: not partition()["log_slots"], 30)
    return True


saved = 0
while saved < 102 and saves_a_run(60):
    saved += 1
print(f"{saved} batches were saved:", partition())
if saved < 102:
    compact.process.kill()
    print("appends go on once the compact node is killed:", saves_a_run(30))
verdict(
    saved < 102, "appends were refused for 60 s, behind ever new claims of a compact node whose jobs fail"
)
