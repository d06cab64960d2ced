"""One ingest node's uploads over 32 KiB fail, so its partition moves to another. That one is then stopped in good order. The partition
goes back to the broken node, and its appends stop for about a minute, beside a sound ingest node.

Promise F3: appends resume within 5 s of a fault.
Cause: crates/engine/cluster/src/cluster/balance.rs, `drop_stale_pins`, drops a pin with its node. And crates/engine/cluster/src/cluster/stuck.rs,
`Rescues::revise`, takes no partition from an owner that it was taken from in the last 60 s.

Expected: the append is saved within 30 s. --control stops the sound node that did not get the partition.
"""

from rig_owners import *

store, is_failing = start_store(), threading.Event()


def answer(method, _, headers):
    if method == "PUT" and len(headers.body) > 32 << 10 and is_failing.is_set():
        return 502, b"the upload was lost"


def owner_that_saves(id):
    batch = {"nodes": [node(id, None, ("log", os.urandom(48 << 10).hex()))]}
    status, body, headers = final(query, "POST", "/v1/trees/t/nodes", batch, patience=120)
    assert status == 200, body
    return headers["Rootline-Route"]


query, sound = start_node("query", store).url, [start_node("ingest", store) for _ in range(2)]
broken = start_node("ingest", Proxy(store, answer).url)
settle(query, 4)
must(query, "PUT", "/v1/trees/t?partitions=32")
first = stream_at(query, "t", broken.url)
is_failing.set()
rescuer = owner_that_saves(first)
(stopped,) = (member for member in sound if (member.url == rescuer) != CONTROL)
stopped.process.terminate()
stopped.process.wait()
since = time.time()
owner_that_saves(first + 1)
wait = time.time() - since
print(f"the next append took {wait:.1f} s")
verdict(wait > 30, f"after an orderly stop, an append waited for {wait:.0f} s beside a sound ingest node")
