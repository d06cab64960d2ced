"""A merged fence is lost, so that older tokens and backups get `corrupt`, and `verify` calls the tree sound.

Promise R14. Cause: `verify` reads the fences that are there, and does not check that each follows the one before.

Expected: `verify` reports the loss.
--control deletes nothing, and expects a sound tree."""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, store = c.url("ingest0"), c.url("store0")
must(ingest, "PUT", "/v1/trees/t?partitions=1")
a = stream(ingest, "t")
append(ingest, "t", [node(a, None, ("log", "root"))])
for n in (1, 2):
    c.stop("ingest0")
    c.start("ingest0")
    append(ingest, "t", [node(a + n, a + n - 1, ("log", "after a takeover"))])
fences = lambda: receipts(store)
collect_logs(c)
assert len(fences()) == 3
if "--control" not in sys.argv:
    call(store, "DELETE", "/rootline/" + fences()[1])

verified = c.verify("t")
print(*verified)
verdict((verified[0] == 0) != ("--control" in sys.argv), f"verify exits with {verified[0]}")
