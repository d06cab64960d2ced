"""All nodes are stopped, and the operator goes back to a plain copy of the prefix by copying it over the prefix, as `aws s3 sync` and
`cp --recursive` do: the copy's objects replace their later versions, and later objects stay. Partitions that were first written after the
copy keep their nodes, whose parent is gone. Counts include them with status 200, their paths are `corrupt`, and `backup` saves them and exits with 0.

Promises: X1 (no node is counted without its ancestors), R4 (a backup has none). deploying.md, Copying the whole prefix, says to empty it first.
Cause: nothing ties one partition's manifest to another's.
Expected: the copy's answer, or `corrupt`.
--control deletes what the copy lacks.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url, store, NODES = c.url("query0"), c.url("store0"), ("query0", "ingest0", "compact0")


def settle_and_stop():
    """Only fences are left of the logs."""
    collect_logs(c)
    time.sleep(1)
    for name in NODES:
        c.stop(name, signal.SIGTERM)


must(url, "PUT", "/v1/trees/t")
first = stream(url, "t")
append(url, "t", [node(first, None, ("log", "in the copy"))])
settle_and_stop()
copy = {key: call(store, "GET", "/rootline/" + key)[1] for key in objects(store)}

for name in NODES:
    c.start(name)
append(url, "t", [node(first + 1, first, ("log", "later"))])
for _ in range(8):
    append(url, "t", [node(stream(url, "t"), first + 1, ("crash", "later"))])
settle_and_stop()

for key in objects(store) if "--control" in sys.argv else ():
    call(store, "DELETE", "/rootline/" + key)
for key, content in copy.items():
    assert call(store, "PUT", "/rootline/" + key, content)[0] == 200
c.start("query0")
status, counts, _ = call(url, "GET", "/v1/trees/t/counts?kinds=crash")
parent = call(url, "GET", f"/v1/trees/t/nodes/{first + 1}/path")[0]
print(status, counts.decode(), "\nthe path of their parent:", parent)
print(run("backup", "t", "--store", "s3://rootline", "--endpoint", store, "--backups", "s3://backups"))
crashes = json.loads(counts).get("total")
verdict(crashes and parent == 404, f"{crashes} crashes are counted whose parent is unknown")
