"""F3, and docs/internals/ownership.md: if the last of a role is dead, its work "goes to any other of the role whose heartbeats arrive".

Of two ingest nodes, the coordinator cannot call one, which is suspended. All others reach it. Then the second is killed.
Every append gets 503 until a minute after the cut, when the first has lost its seat and asks for one as a newcomer.

Cause: the work goes to the role's last seat (crates/engine/cluster/src/cluster/roster.rs, `last_resorts`), which is that of the node suspended last: the dead one.
`seat_newcomers` in cluster/coordinator.rs passes over a member that has a seat (`is_taken`), so `is_last_hope` does nothing for it.

Expected: appends resume within seconds. --control stops the second node with SIGTERM, so that it gives its seat up.
"""

from rig_cut import *

c = Cluster("--ingest", "2", "--query", "1", "--compact", "1", *INSTANT, "--memory", "256MiB")
query, door = c.url("query0"), Door(c.url("ingest0"))


def serving():
    return [member["url"] for member in must(query, "GET", "/v1/status")["members"]]


# The one that stays becomes the coordinator.
for name in ("ingest0", "ingest1", "query0"):
    c.stop(name, signal.SIGTERM)
c.procs["ingest0"]["command"] += ["--advertise", door.url]
for name in ("query0", "ingest0", "ingest1"):
    c.start(name)
must(query, "PUT", "/v1/trees/t")
first = stream(query, "t")
assert wait_for(lambda: len(serving()) == 4, 30)
door.cut()
assert wait_for(lambda: door.url not in serving(), 30), "the cut has missed the coordinator"
append(query, "t", [node(first, None)])
c.stop("ingest1", signal.SIGTERM if "--control" in sys.argv else signal.SIGKILL)
replies = []


def is_saved():
    replies.append(call(query, "POST", "/v1/trees/t/nodes", {"nodes": [node(first + 1, first)]})[:2])
    return replies[-1][0] == 200


verdict(not wait_for(is_saved, 25), f"an append was refused for 25 s after the kill: {replies[-1]}")
