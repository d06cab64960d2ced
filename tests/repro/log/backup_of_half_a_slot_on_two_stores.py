"""On two stores, an ingest node is killed between the two copies of a slot, and a backup runs before any node has read that log.
Then the one copy is lost. The tree is sound, but every later backup to that prefix is refused.

Promise, in docs/internals/promises.md: nothing happens if one copy of a slot is lost.
Cause: with several stores `Recorded::is_whole` never holds, so `omits` in crates/engine/storage/src/log/reader.rs leaves no slot out.
Right: the second backup succeeds. The control loses nothing.
"""

from rig_stripes import *

c = TwoStores()
for process in c.processes[:2]:
    process.terminate(), process.wait()
proxies = [Proxy(store) for store in c.stores]
owner = Node("ingest", "s3://rootline", ",".join(proxy.url for proxy in proxies))
id, refusal = Chain(owner.url, "t").grow(5).first + 5, s3_error(503, "SlowDown", "slow down")
for proxy in proxies:
    proxy.answer = lambda method, path, _: (
        refusal if is_slot_write(method, path) and path != copies_of(path)[0] else None
    )
assert call(owner.url, "POST", "/v1/trees/t/nodes", {"nodes": [node(id, id - 1)]}, timeout=2)[0] != 200
owner.process.kill(), owner.process.wait()


def back_up():
    return c.run("backup", "t", "--backups", "s3://backups", "--backups-endpoint", c.stores[0])


assert back_up()[0] == 0
half = max(slot for store in c.stores for slot in stored_slots(store))
for store in [] if CONTROL else c.stores:
    assert call(store, "DELETE", "/rootline/" + half)[0] == 204
c.go_back()
Chain(c.url, "t").grow(5)
assert c.run("verify", "t")[0] == 0
code, said = back_up()
verdict(code != 0, f"after the loss of one copy of a slot, a backup exits with {code}: {said}")
