"""A large tree is wholly merged, and the store is full. The same ingest node also has a tiny tree, which is merged and has had no append
since before the large one was written. The operator drops the large tree, and the drop exits with 0. But one copy of every one of its
slots stays, so the store stays full. Nothing is left to drop but the tiny tree, and appends to it are refused.

Promises: a drop frees a full store however far it is past its limit (issue 76, item 10). docs/operating/stores.md#a-full-store: "In a
node's log, one copy stays from the first append that is not merged yet". Here every append is merged.

Cause: `spare_keys` in crates/engine/storage/src/jobs/full_store.rs keeps one copy from the lowest anchor of any epoch in the log on.
An idle tree's anchor stays at its last piece, and only a write to its manifest moves it. If the store fills 200 s later, the
drop does free it, most likely since the epoch ends after `idle_after`. So what stays is probably at most some minutes of the log.

Right: appends go on after the drop. With --control the tiny tree gets one more append after the large one was written.
The store's limit is a quarter of what it held before the drop.
"""

# Open: an idle tree keeps a dropped tree's slots in a full store
# By hand: it waits for minutes
from rig_recovery import *

FULL = s3_error(507, "XMinioStorageFull", "no room")
c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
store, url = c.url("store0"), c.url("query0")
proxy = Proxy(store)
for name in nodes_of(c):
    reroute(c, name, proxy.url)
    c.procs[name]["env"].pop("ROOTLINE_REPLICA_LAG", None)
restart(c, nodes_of(c))
tiny, large = plant(url, "tiny"), plant(url, "large")
for n in range(1, 41):
    append(url, "large", [node(large + n, large, ("log", os.urandom(200_000).hex()))])
if IS_CONTROL:
    append(url, "tiny", [node(tiny + 1, tiny)])
assert wait_for(lambda: len(objects(store, "card/")) == 257, 30)
assert wait_for(
    lambda: not any(must(url, "GET", f"/v1/trees/{t}")["merge_lag_s"] for t in ("tiny", "large")), 90
)
time.sleep(5)


def held():
    return sum(size for key, size in objects(store).items() if not key.startswith("ballast/"))


before = held()
proxy.answer = lambda method, *_: FULL if method == "PUT" and held() > before / 4 else None
do("drop", "large", "--yes", "--url", url)
status, said, _ = final(url, "POST", "/v1/trees/tiny/streams", patience=40)
if status == 200:
    batch = {"nodes": [node(int(json.loads(said)["first_id"]), tiny)]}
    status, said, _ = final(url, "POST", "/v1/trees/tiny/nodes", batch, patience=40)
print(f"the store holds {held()} of {before} bytes")
verdict(
    status != 200,
    f"after the drop of a merged tree the store keeps {held()} of {before} bytes, and a writer gets {said}",
)
