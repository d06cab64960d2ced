"""A log's last slot is lost for good, and the operator gives its appends up as the error and the manual say: delete `ends/P`, and run
`verify --repair`. A node of that slot has children in another partition. They stay: counts, searches and exports give them with status 200
although their parent is unknown, and `backup` replaces its last sound snapshot with them and exits with 0. `verify` then names their sound
slot, and says to restore it from a backup. No step mends the tree.

Promises: X1 (no node is shown or counted without its ancestors), R4 (a backup has none). operating.md, Checking stored data, warns of neither.
Cause: verify/mod.rs repairs each log by itself, and nothing records that it found orphans. Readers check the parents only of slots that are new to them.
Expected: the children go with their parent, or calls stay `corrupt`.
--control hangs the children from a node that is not lost.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
store, url, NODES = c.url("store0"), c.url("query0"), ("ingest0", "query0")
STORE = ("--store", "s3://rootline", "--endpoint", store)
c.stop("compact0", signal.SIGTERM)
must(url, "PUT", "/v1/trees/t?partitions=2")
a, *others = [stream(url, "t") for _ in range(24)]
b = next(b for b in others if b >> 42 != a >> 42)
append(url, "t", [node(a, None, ("log", "root"))])
assert run("backup", "t", *STORE, "--backups", "s3://backups")[0] == 0

append(url, "t", [node(a + 1, a, ("log", "lost"))])
slot = stored_slots(store)[-1]
parent = a if "--control" in sys.argv else a + 1
append(url, "t", [node(b + n, parent, ("crash", "a child")) for n in range(5)])
for name in NODES:
    c.stop(name, signal.SIGTERM)

lose(store, slot)
code, said = recover(store)
assert code == 0 and "gave up" in said, said

for name in NODES:
    c.start(name)
status, counts, _ = call(url, "GET", "/v1/trees/t/counts?kinds=crash")
path = call(url, "GET", f"/v1/trees/t/nodes/{parent}/path")[0]
print(status, counts[:100].decode(), "\nthe path of their parent:", path)
print(run("backup", "t", *STORE, "--backups", "s3://backups"))
crashes = json.loads(counts).get("total")
verdict(crashes and path == 404, f"{crashes} crashes are counted whose parent is unknown")
