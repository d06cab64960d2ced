"""The store is full and stays so. The operator drops `old`, which is recorded on the punch card and exits with 0. `verify live` now says
DAMAGED and exits with 1, although the store has lost nothing. Its advice, `--repair`, needs room.

Promises: docs/operating/recovery.md#checking-stored-data, `damaged:` names an object that the store has damaged or lost. The changelog
says that a drop no longer makes `verify` call another tree damaged. journal/punch-card.md admits this only for the dropped tree.

Cause: `is_dropped` in crates/engine/admin/src/verify/copies.rs asks the manifest and the descriptor, and not the card.

Right: `live` is sound. With --control the store has room for the drop's record.
"""

# Open: `verify` does not read the punch card
# By hand: it waits for several of the store's deadlines
from rig_recovery import *

FULL = s3_error(507, "XMinioStorageFull", "no room")
c = small_cluster()
store, url = c.url("store0"), c.url("query0")
proxy = Proxy(store)
for name in nodes_of(c):
    reroute(c, name, proxy.url)
restart(c, nodes_of(c))
live, old = plant(url, "live"), plant(url, "old")
for n in range(1, 5):
    append(url, "old", [node(old + n, old, ("log", os.urandom(100_000).hex()))])
assert wait_for(lambda: len(objects(store, "card/")) == 257, 30)
proxy.answer = lambda method, path, _: (
    FULL if method == "PUT" and not (IS_CONTROL and path.endswith("/catalog/old")) else None
)
do("drop", "old", "--yes", "--url", url)
checked, _ = show("verify", "live", *at(store))
verdict(checked != 0, "after another tree's drop on the punch card, verify calls a sound tree damaged")
