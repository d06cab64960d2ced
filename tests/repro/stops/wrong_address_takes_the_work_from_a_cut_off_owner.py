"""F1: a restart costs time. Here it gives the work for good to an ingest node that nobody can call. 0.5.1 goes on.

The coordinator cannot call the only working ingest node, which all others reach. A second one has a wrong --advertise, and so no seat.
The first is killed and starts again. From then on every append gets 503.

Cause: in the gap, `is_last_hope` (crates/engine/cluster/src/cluster/coordinator.rs) seats the second, without asking whether any member can reach it.
Its heartbeats then make it a living rival, so the first gets no seat again.

Expected: appends resume. --control has no second node.
"""

from rig_cut import *

c = Cluster("--ingest", "2", "--query", "1", "--compact", "1", *INSTANT, "--memory", "256MiB")
query, door, nowhere = c.url("query0"), Door(c.url("ingest0")), socket.socket()
nowhere.bind(("127.0.0.1", 0))


def serving():
    return [member["url"] for member in must(query, "GET", "/v1/status")["members"]]


# The one that stays becomes the coordinator.
for name in ("ingest0", "ingest1", "query0"):
    c.stop(name, signal.SIGTERM)
c.procs["ingest0"]["command"] += ["--advertise", door.url]
c.procs["ingest1"]["command"] += ["--advertise", f"http://127.0.0.1:{nowhere.getsockname()[1]}"]
c.start("query0")
c.start("ingest0")
must(query, "PUT", "/v1/trees/t")
first = stream(query, "t")
assert wait_for(lambda: len(serving()) == 3, 30)
if "--control" not in sys.argv:
    c.start("ingest1", wait=False)
door.cut()
assert wait_for(lambda: door.url not in serving(), 30), "the cut has missed the coordinator"
time.sleep(3)
append(query, "t", [node(first, None)])
c.stop("ingest0")
time.sleep(4)
c.start("ingest0", wait=False)
replies = []


def is_saved():
    replies.append(call(query, "POST", "/v1/trees/t/nodes", {"nodes": [node(first + 1, first)]})[:2])
    return replies[-1][0] == 200


verdict(not wait_for(is_saved, 25), f"an append was refused for 25 s after the restart: {replies[-1]}")
