"""The store goes back to an older copy, which looks whole. After `recover`, a job opens its named stream again, and saves another node
under an id that the store has lost.

Promise, docs/operating/recovery.md: after a failover `recover` ends every stream, and otherwise the writers of whole trees go on.
Right: the job is refused if no node runs during `recover`, or if that is given `--failover`. A stream stays open if the cluster is
running, or if another tree's lost slot explains the recovery.
"""

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
c.stop("compact0", signal.SIGTERM)
nodes = ["ingest0", "query0"]


def opened(name):
    return int(must(url, "POST", f"/v1/trees/t/streams?name={name}")["first_id"])


def takes(name, offset):
    batch = {"nodes": [node(opened(name) + offset, None, ("log", str(time.time())))]}
    status, body, _ = final(url, "POST", "/v1/trees/t/nodes", batch)
    assert status == 200 or b"has ended its stream" in body, body
    return status == 200


def stop():
    for name in nodes:
        c.stop(name)


def start():
    for name in nodes:
        c.start(name)


def fail_over(name):
    """Loses the stream's second node, and leaves the nodes stopped."""
    assert takes(name, 0)
    stop()
    copy = {key: call(store, "GET", "/rootline/" + key)[1] for key in objects(store)}
    start()
    assert takes(name, 1)
    stop()
    for key in objects(store):
        call(store, "DELETE", "/rootline/" + key)
    put_back(store, copy)


must(url, "PUT", "/v1/trees/t")
assert takes("healthy", 0)
do("recover", *at(store))
assert takes("healthy", 1)
slot = gap_in(c, "other")
stop()
lose(store, slot)
assert "other: ended its streams" in do("recover", *at(store))
start()
assert takes("healthy", 2)

fail_over("stopped")
assert "t: would end its streams" in do("recover", "--dry-run", *at(store))
do("recover", *at(store))
start()
reused = takes("stopped", 1)

fail_over("restarted")
start()
do("recover", "--failover", *at(store))
verdict(reused or takes("restarted", 1), "a lost id is given out again after `recover`")
