"""F3: a node that is half cut off loses its partitions within 5 s. One that can write only tiny objects keeps them for good.

The way from one of three ingest nodes to the store passes small requests and fails every upload of over 1,400 bytes, as a link
with a wrong MTU does. The node gives each commit up, takes the partition over again, whose fence is small, and fails the next.
It stays in the roster with /healthz 200, so a third of the streams save nothing, beside two sound ingest nodes.

Cause: the test of a node's way to the store (crates/engine/cluster/src/store/liveness.rs, `works_within`) writes a few bytes, and commits that
were given up are no part of what the node reports (cluster/membership/store_check.rs).

Expected: the partition moves, and the batch is saved. --control fails the small uploads too, which is noticed.
"""

from rig_store import *

c = Cluster("--ingest", "3", "--query", "1", "--compact", "1", *INSTANT, "--memory", "256MiB")
query, victim, largest = c.url("query0"), c.url("ingest1"), float("inf")


def fail_large(method, _, headers):
    if method == "PUT" and int(headers.get("content-length", 0)) > largest:
        return s3_error(400, "RequestTimeout", "the body did not arrive")


def members():
    return [member["url"] for member in must(query, "GET", "/v1/status")["members"]]


proxy, process = Proxy(c.url("store0"), fail_large), c.procs["ingest1"]
c.stop("ingest1", signal.SIGTERM)
process["command"] = [word.replace(c.url("store0"), proxy.url) for word in process["command"]]
c.start("ingest1")
assert wait_for(lambda: len(members()) == 5, 30)
must(query, "PUT", "/v1/trees/t")
for _ in range(100):
    status, body, headers = call(query, "POST", "/v1/trees/t/streams")
    if status == 200 and headers["Rootline-Route"] == victim:
        break
else:
    raise RuntimeError("the node owns no partition")
batch = [node(int(json.loads(body)["first_id"]), None, ("log", os.urandom(5000).hex()))]
largest, saved = 0 if "--control" in sys.argv else 1400, threading.Event()
threading.Thread(target=lambda: (append(query, "t", batch), saved.set()), daemon=True).start()
verdict(
    not saved.wait(30),
    f"the batch was not saved in 30 s, and the node {'still serves' if victim in members() else 'is suspended'}",
)
