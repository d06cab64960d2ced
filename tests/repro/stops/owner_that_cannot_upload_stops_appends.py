"""The store refuses only the owner's uploads of runs. Its claim on the log's merge stands for about two minutes, and appends get 429 beside a
sound and idle compact node. Then the owner may claim it again.

Promise F1, and docs/internals/log.md: an owner leaves the log to the keeper when "a merge was slower than the log". The same fault on a compact
node is handled after 14 s.

Cause: compact/visit.rs, update: only an owner revokes the claim of a member that serves, and only a compact node's (`is_stuck`). The owner's upload
is retried for 112 s (store/traffic/mod.rs, deadlines), and only a merge that is published makes it rest (note_progress).

Expected: the compact node merges the log, and appends go on.
--control gives the owner too little memory to merge its log."""

# By hand: It takes over a minute on a busy machine.

import rig_arrow
from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB" if "--control" in sys.argv else "2GiB")
url, store, refused = c.url("ingest0"), c.url("store0"), threading.Event()


def answer(method, path, _):
    if method == "PUT" and "/data/" in path:
        refused.set()
        return s3_error(403, "AccessDenied", "Access Denied")


proxy, owner = Proxy(store, answer), c.procs["ingest0"]
c.stop("compact0", signal.SIGTERM)
c.stop("ingest0", signal.SIGTERM)
owner["command"] = [word.replace(store, proxy.url) for word in owner["command"]]
owner["env"] = {key: value.replace(store, proxy.url) for key, value in owner["env"].items()}
owner["env"]["ROOTLINE_COMMIT_INTERVAL"] = "1"
c.start("ingest0")
must(url, "PUT", "/v1/trees/t?partitions=1")
first = rig_arrow.chain(url, "t", 14, bodies=[os.urandom(1 << 20) for _ in range(14)])
assert "--control" in sys.argv or refused.wait(20), "the owner began no merge"
c.start("compact0")

id, saved = first + 14, time.time()
while id < first + 2300 and time.time() < saved + 25:
    status, body, _ = call(url, "POST", "/v1/trees/t/nodes", {"nodes": [node(id, id - 1, ("log", "step"))]})
    if status == 200:
        id, saved = id + 1, time.time()
    else:
        time.sleep(0.25)
print(f"{id - first} nodes were saved; the last reply: {status} {body.decode()}")
verdict(status != 200, "appends were refused for 25 s beside a sound compact node")
