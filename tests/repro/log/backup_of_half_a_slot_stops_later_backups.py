"""An ingest node is killed between the two copies of a slot, and a backup runs before any node has read that log. Then the one copy is
lost. The tree is sound, but every later backup to that prefix is refused. 0.8.0 passes.

Promise, in docs/internals/promises.md: nothing happens if one copy of a slot is lost.
Cause: crates/engine/storage/src/log/reader.rs, complete, lets a command count a slot that has one copy. So the backup holds an append that the
store has never saved.
Expected: the first backup leaves the unacknowledged slot out, and the second succeeds.
--control loses nothing."""

from rig_log import *
from rig_recovery import at, backup, do, show

c = small_cluster()
store, url = c.url("store0"), c.url("ingest0")
c.stop("compact0", signal.SIGTERM), c.stop("query0", signal.SIGTERM)
proxy = Proxy(store)
reroute(c, "ingest0", proxy.url)
restart(c, "ingest0")
chain = Chain(url, "t").grow(5)
write_half_a_slot(c, proxy, chain, s3_error(503, "SlowDown", "slow down"))
proxy.answer = lambda *_: None
do(*backup(store, "t"))
if not CONTROL:
    assert call(store, "DELETE", "/rootline/" + stored_slots(store)[-1])[0] == 204
for name in "ingest0", "query0", "compact0":
    c.start(name)
Chain(url, "t").grow(5)
print("the tree counts", counted(url, "t"))
show("verify", "t", "--repair", *at(store))
code, said = show(*backup(store, "t"))
verdict(code != 0, f"after the loss of one copy of a slot, a backup exits with {code}: {said[-200:]}")
