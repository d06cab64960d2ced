"""The operator runs `rootline recover` on a sound tree, while for some seconds each read of one slot arrives with another bit flipped.
Every stored object is whole.

Promises B1 and R8: acknowledged nodes survive, and `recover` ends a partition only before a lost or orphaned append.
Cause: crates/engine/src/recover.rs, plan, takes any `corrupt` for a loss. crates/engine/src/store/mod.rs, read_key, calls a
piece damaged after a few bad reads, although these differ from one another. `Store::examine` would tell the two apart.
Expected: the recovery fails with 75 or gives up nothing, and every node is there afterwards.
--control garbles nothing."""

# Open: recover gives up appends for garbled reads

import random

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
c.stop("compact0", signal.SIGTERM)
root = plant(url, "t")
ids = range(root + 1, root + 61)
for id in ids:
    append(url, "t", [node(id, id - 1, ("log", os.urandom(2000).hex()))])
slot = place_of(stored_slots(store)[-40])
for name in "ingest0", "query0":
    c.stop(name, signal.SIGTERM)

until = time.time() + 10


def answer(method, path, headers):
    if method == "GET" and place_of(path) == slot and time.time() < until and not IS_CONTROL:
        status, body, reply = call(store, method, path, None, dict(headers))
        if status in (200, 206):
            body = bytearray(body)
            body[random.randrange(len(body))] ^= 1 << random.randrange(8)
        return status, bytes(body), reply


code, _ = show("recover", *at(Proxy(store, answer).url))
for name in "ingest0", "query0":
    c.start(name)
gone = sum(path_status(url, "t", id) != 200 for id in ids)
verdict(
    gone,
    f"recover exits with {code}, and {gone} of {len(ids)} acknowledged nodes are gone from a store that lost nothing",
)
