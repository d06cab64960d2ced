"""Both copies of a slot are lost for good, and the operator gives its appends up with `rootline recover`. A node of that slot has children in
another partition.

Promise X1: no node is counted without its ancestors.

Expected: the children are given up too.
--control hangs the children from a node that is not lost."""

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
