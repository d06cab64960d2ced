"""Two stores have lost their markers, or an operator has deleted them. A node is then started with only one
--endpoint. It marks that store as the only one, and takes the other's trees for absent.

Promise, docs/operating/stores.md: a node exits if it is given other stores or another order.
Cause: crates/server/src/store/marker.rs took stores with no markers for new ones.
Right: the node exits, and one with the right stores starts. --control leaves the markers."""

from rig_stripes import *


def starts(*stores):
    started = Node("query", "s3://rootline", ",".join(stores), wait=False)
    has_ended = lambda: started.process.poll() is not None
    assert wait_for(lambda: has_ended() or started.url and call(started.url, "GET", "/healthz")[0] == 200, 90)
    is_ready = not has_ended()
    started.process.kill()
    return is_ready


c = TwoStores()
first, second = c.stores
Chain(c.url, "t").grow()
# The names of one node's objects in four suit a lone store too.
assert all(ThreadPoolExecutor(4).map(lambda _: starts(first, second), range(10)))
for process in c.processes[:2]:
    process.kill()
for store in [] if CONTROL else c.stores:
    for key in ("stripe", "stripe-complete"):
        assert call(store, "DELETE", "/rootline/" + key)[0] == 204
is_wrong = starts(first) or starts(second) or starts(second, first)
verdict(
    is_wrong or not starts(first, second), "a node starts with the wrong stores, or not with the right ones"
)
