"""An owner takes a partition over. The store fails over to a replica from just before that, and the epoch's receipt arrives there.

Promise: an append that was on its way "is kept, or its loss is reported".

Cause: the replica has the same bytes as a store whose manifest has gone back.

Expected: `corrupt` until `rootline recover`. Then the tree is what the replica held, and takes appends.
--control makes the replica after the takeover, and holds one copy of the commit, which is then kept."""

from rig_gateway import *


def new_copies():
    stored = objects(gateway.store, IN_SLOT_KEYS)
    return [key for key, size in stored.items() if size > FENCE_BYTES and key not in earlier]


c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, gateway = c.url("ingest0"), Gateway(c)
must(ingest, "PUT", "/v1/trees/t?partitions=1")
a = stream(ingest, "t")
append(ingest, "t", [node(a, None, ("log", "root"))])
c.stop("ingest0", signal.SIGTERM)
c.start("ingest0")
must(ingest, "PUT", "/v1/trees/other?partitions=1")
stream(ingest, "t" if "--control" in sys.argv else "other")
late = node(a + 1, a, ("log", "late"))
gateway.replicate()
gateway.holds = is_second_copy_write if "--control" in sys.argv else is_folder_slot_write
earlier = set(objects(gateway.store, IN_SLOT_KEYS))
ThreadPoolExecutor().submit(call, ingest, "POST", "/v1/trees/t/nodes", {"nodes": [late]})
if "--control" not in sys.argv:
    # The commit is written beside the receipt, and must not reach the replica. It and the opening have two copies each.
    assert wait_for(lambda: len(new_copies()) >= 4, 60, pause=0.02)
gateway.fail_over(lands_before=False)
wait_for(lambda: not c.alive("ingest0"), 4)
was_corrupt, events = gateway.restart_and_recover()
expected = (False, 2) if "--control" in sys.argv else (True, 1)
verdict((was_corrupt, events) != expected, "the loss is not reported, or the recovery has not kept the copy")
