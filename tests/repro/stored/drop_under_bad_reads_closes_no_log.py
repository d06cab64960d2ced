"""The store garbles reads for 3 s, and all that it holds is sound. A DELETE that comes just then gets 200 after 6 s. For some
seconds more, another node acknowledges appends, which nobody can ever read. The dropped tree's files are never deleted.

Promises: W2 (after DELETE, appends stop at once), B1, B6, F11 (a bad read costs no right answer) and L8.
Cause: catalog/lifecycle.rs `give_up_if_damaged` takes the bad reads for a damaged descriptor. It sleeps, on the ground that "no node can
renew the descriptor", and replaces it with no second look. The ETag is the sound object's, so that succeeds. No log is closed, and no
incarnation is retired.
Expected: the DELETE fails, or no append that is sent after its reply gets 200.
--control garbles no read.
"""

from rig_store import *

c = Cluster("--ingest", "2", "--query", "1", "--compact", "1", *INSTANT, "--memory", "512MiB")
must(c.url("ingest0"), "PUT", "/v1/trees/t")
status, reply, headers = call(c.url("ingest0"), "POST", "/v1/trees/t/streams")
assert status == 200, reply
next_id, owner = int(json.loads(reply)["first_id"]), headers["Rootline-Route"]
other = next(c.url(name) for name in c.names("ingest") if c.url(name) != owner)


def is_acknowledged():
    global next_id
    time.sleep(0.05)
    status = call(owner, "POST", "/v1/trees/t/nodes", {"nodes": [node(next_id, None, ("log", "x"))]})[0]
    next_id += status == 200
    return status == 200


assert wait_for(is_acknowledged, 20)
if "--control" not in sys.argv:
    c.faults(corrupt_read_rate=1)
drop = ThreadPoolExecutor().submit(call, other, "DELETE", "/v1/trees/t")
time.sleep(3)
c.faults()
while not drop.done():
    is_acknowledged()
print("DELETE:", drop.result()[:2])
late = sum(is_acknowledged() for _ in range(60)) if drop.result()[0] == 200 else 0
verdict(late, f"{late} appends that were sent after the drop's reply were acknowledged")
