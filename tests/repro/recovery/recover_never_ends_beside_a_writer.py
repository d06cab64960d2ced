"""A slot is lost, and another partition has a child of its node. The nodes have been started again, and one worker keeps trying to open a stream
and to append. Each of its calls gets `corrupt`, so the tree gains nothing. Yet `recover`, whose writes take 0.2 s, gives up nothing and exits
with 75: "the tree keeps changing". Each of its 16 rounds fences the log that all of that owner's trees share.

Promises R1 and R8: the command may run beside a busy cluster, and makes the trees serve again.
Cause: crates/engine/admin/src/repair/recover/mod.rs, `run_round`. `set_aside_from` fences the orphan's owner, and the next call makes that take the
partition over again before it refuses. `still_holds` then finds another manifest and drops every cut, also that of the lost slot itself.
Right: the recovery ends. An empty epoch should void no cut, or an owner that refuses for an orphan should take nothing over.
--control has no worker."""

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("ingest0")
c.signal("compact0", signal.SIGSTOP)
root = plant(url, "t", partitions=2)
child = stream_where(url, "t", lambda other: other != bank(root))
append(url, "t", [node(root + 1, root, ("log", "lost"))])
slot = stored_slots(store)[-1]
append(url, "t", [node(child, root + 1, ("log", "orphan"))])
for name in nodes_of(c):
    c.stop(name)
lose(store, slot)
for name in nodes_of(c):
    c.start(name)
statuses = []


def write():
    while True:
        statuses.append(call(url, "POST", "/v1/trees/t/streams")[0])
        statuses.append(call(url, "POST", "/v1/trees/t/nodes", {"nodes": [node(child + 1, child)]})[0])
        time.sleep(0.02)


def delay(method, path, _):
    time.sleep(0.2 if method == "PUT" else 0.02)


if not IS_CONTROL:
    threading.Thread(target=write, daemon=True).start()
    assert wait_for(lambda: len(statuses) > 4, 60)
code, said = show("recover", *at(Proxy(store, delay).url))
verdict(code != 0, f"recover exits with {code}, while the writer gets {set(statuses)}")
