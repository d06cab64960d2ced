"""A node's witness is deleted while the node pauses for a few seconds and the others are restarted. The node then exits, although the
only store has lost nothing else.

Promise F7: a lost witness is written again. docs/promises.md lets the node exit only with several stores.

Cause: Witness::confirm_by_roster (crates/engine/src/store/witness.rs) accepts only a roster of the coordinator that the node last
knew, so any change of coordinator that it has missed passes for a rollback.

Expected: the node lives and answers.
--control deletes nothing."""

# Open: lost witness ends a paused node

from rig_log import *

c = small_cluster()
query, store = c.url("query0"), c.url("store0")
Chain(c.url("ingest0"), "t").grow(3)
others = objects(store, "witnesses/")
restart(c, "query0")
(witness,) = objects(store, "witnesses/").keys() - others.keys()
assert counted(query, "t") == 3

c.signal("query0", signal.SIGSTOP)
restart(c, "ingest0"), restart(c, "compact0")
if not CONTROL:
    assert call(store, "DELETE", "/rootline/" + witness)[0] == 204
c.signal("query0", signal.SIGCONT)
for _ in range(10):
    total = counted(query, "t", patience=0)
    time.sleep(1)
verdict(
    total != 3, f"after the loss of its witness, the node is alive: {c.alive('query0')}, and counts {total}"
)
