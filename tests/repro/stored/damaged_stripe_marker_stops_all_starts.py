"""One bit of the object `stripe` flips in a lone store. No node can start any more: it waits for ever. `verify`, `verify --repair` and `backup` exit
with 75, as if the store were out of reach. With --lost the object is deleted, and all of them exit with 1 and blame the list of endpoints.
Every node is still stored, and `stripe-complete` has the very same bytes. No backup holds the object, and no page of the manual says how to mend it.

Promises: R2 (`verify` exits with 1 for damage, and with 75 only if the store is out of reach), F8. promises.md, A store that loses one object, has no row for it.
Cause: server/src/store/marker.rs, read, calls damage `unavailable`, and check does not let `stripe-complete` stand in for the first store's marker.
Expected: after `verify --repair` at the latest, the tree can be backed up.
--control damages nothing.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url, store = c.url("query0"), c.url("store0")
STORE = ("--store", "s3://rootline", "--endpoint", store)
must(url, "PUT", "/v1/trees/t")
append(url, "t", [node(stream(url, "t"), None, ("log", "saved"))])

marker = bytearray(call(store, "GET", "/rootline/stripe")[1])
marker[20] ^= "--control" not in sys.argv
assert call(store, "PUT", "/rootline/stripe", bytes(marker))[0] == 200
if "--lost" in sys.argv:
    assert call(store, "DELETE", "/rootline/stripe")[0] == 204

print("verify --repair:", *run("verify", "t", "--repair", *STORE))
code, said = run("backup", "t", *STORE, "--backups", "s3://backups")
print("backup:", code, said)
c.stop("query0", signal.SIGTERM)
c.start("query0", wait=False)
print("a restarted node serves:", wait_for(lambda: call(url, "GET", "/healthz")[0] == 200, 10))
verdict(code != 0, f"after the repair, a backup exits with {code}")
