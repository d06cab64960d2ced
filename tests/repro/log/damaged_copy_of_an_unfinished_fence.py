"""On two stores, a node is killed while it fences a dead owner's log, after two of the three keys. One of those two copies is then
damaged. The log's trees are `corrupt` until `recover`, although no slot was ever in that place.

Promise, in docs/internals/promises.md: nothing happens if one copy of a fence is lost or damaged.
Cause: `judge_damaged` in crates/engine/src/log/reader.rs takes the damaged key for a half-written slot, and with several stores no
record shows that it was never acknowledged. The same holds for a damaged half-written slot, which is a known issue.
Right: the tree answers. The control damages nothing.
"""

# Open: on several stores, one damaged copy of an unfinished fence makes its log's trees `corrupt`

from rig_stripes import *

c = TwoStores()
Chain(c.url, "t").grow(5)
for process in c.processes[:2]:
    process.kill(), process.wait()


def refuse_the_third_key(method, path, _):
    if is_slot_write(method, path) and path not in copies_of(path):
        return s3_error(503, "SlowDown", "slow down")


def stored_fences():
    return sorted((key, store) for store in c.stores for key in fences(store))


proxies = [Proxy(store, refuse_the_third_key) for store in c.stores]
successor = Node("ingest", "s3://rootline", ",".join(proxy.url for proxy in proxies))
assert wait_for(
    lambda: call(successor.url, "POST", "/v1/trees/t/streams", timeout=1) and len(stored_fences()) == 2, 30
)
successor.process.kill(), successor.process.wait()
key, store = stored_fences()[0]
fence = bytearray(call(store, "GET", "/rootline/" + key)[1])
fence[-1] ^= not CONTROL
put_back(store, {key: bytes(fence)})
c.go_back()
count = counted(c.url, "t")
verdict(count != 5, f"with one damaged copy of a fence, a tree of 5 nodes counts {count}")
