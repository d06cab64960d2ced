"""Every copy of a running owner's last slot is lost. At its next commit, which is for another tree, the owner exits.

Promise, docs/internals/promises.md: "If both copies of a slot are lost, its trees are `corrupt`. Others go on." They do so only after a takeover.
Cause: an older copy of the store that a late record has reached has the same bytes, and there the node must stop.
Right: only that tree is `corrupt`. --control loses nothing."""

# Open: the loss of a log's last slot ends its owner

from rig_log import *

c = small_cluster()
store = c.url("store0")
lost, other = [Chain(c.url("ingest0"), tree).grow() for tree in ("lost", "other")]
earlier = set(objects(store, IN_SLOT_KEYS))
lost.grow()
time.sleep(2)  # A third copy may be on its way.
for key in [] if CONTROL else set(objects(store, IN_SLOT_KEYS)) - earlier:
    call(store, "DELETE", "/rootline/" + key)
call(other.url, "POST", "/v1/trees/other/streams")
verdict(wait_for(lambda: not c.alive("ingest0"), 40), "the owner has exited")
