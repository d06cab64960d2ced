"""A node with `--auto-recover` meets a lost slot. Its own cut makes it exit before it has thawed the tree, which then takes no appends
until a writer has kept trying for 30 s. It used to take them as soon as the nodes were back.

Promise, docs/operating/recovery.md: the tree takes no appends only while the recovery gives some up, or if that is killed.
Cause: crates/engine/admin/src/repair/recover/mod.rs, `keep_recovering`, runs in a node that has seen the old pieces, so it stops during
`stop_late_children`. The next node finds no loss, and so nobody comes to `finish`.
Right: the recovery is finished, and appends go on at once.
--control runs `rootline recover` instead."""

# By hand: its verdict rests on time, which a starved machine stretches

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
c.stop("compact0", signal.SIGTERM)
root = plant(url, "t", partitions=2)
parent = stream_where(url, "t", lambda other: other == bank(root))
child = stream_where(url, "t", lambda other: other != bank(root))
append(url, "t", [node(root + 1, root)])
slot = stored_slots(store)[-1]
append(url, "t", [node(parent, root)])
append(url, "t", [node(child, parent)])
for name in [] if IS_CONTROL else nodes_of(c):
    c.procs[name]["command"].append("--auto-recover")
lose_while_stopped(c, slot)
c.faults(profile="s3")
if IS_CONTROL:
    do("recover", *at(store))


def restart_and_ask():
    for name in nodes_of(c):
        if not c.alive(name):
            c.start(name)
    call(url, "GET", "/v1/trees/t/counts")


def has_cut():
    restart_and_ask()
    status, body, _ = call(url, "GET", "/v1/trees/t/status")
    return status == 200 and json.loads(body)["recoveries"]


assert wait_for(has_cut, 60)
wait_for(restart_and_ask, 10, pause=0.1)
status, said, _ = final(url, "POST", "/v1/trees/t/streams", patience=10)
assert status == 200 or b"is at work" in said, said
verdict(status != 200, f"20 s after the cut, no stream can be opened: {said}")
