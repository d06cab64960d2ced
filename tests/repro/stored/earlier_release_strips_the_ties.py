"""This release appends and merges a child in another partition than its parent. An earlier release's `backup` saves the tree, and this one
restores it. The child's tie is gone for good: when the parent's partition goes back alone, the child is counted.
With --collect, and 0.5.1 as the earlier release, one of its compact nodes only collects that merge's garbage instead, as in a rolling upgrade.

Promise: questions give `corrupt` then, and only "nodes that earlier releases appended or merged are not covered" (the changelog; docs/promises.md,
"What is not promised"; docs/formats.md, "A merge by an earlier program loses the manifest's").

Cause: the ties follow a manifest's fields under the same version number (format/manifest.rs), so any earlier program that decodes and writes
a manifest drops them all: for a claim, for garbage, in a backup and in a restore. No later merge brings them back, and `verify` says nothing.

Expected: `corrupt`.
--control uses this release throughout."""

# Needs: PREVIOUS_ROOTLINE

from rig_store import *

EARLIER = BIN if "--control" in sys.argv else os.environ["PREVIOUS_ROOTLINE"]
c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
store, url, NODES = c.url("store0"), c.url("query0"), ("ingest0", "query0", "compact0")
STORE = ("--store", "s3://rootline", "--endpoint", store)


def files():
    return [key for key in objects(store, "trees/") if "/data/" in key and "/levels/" not in key]


def fork(parent, child):
    """Returns the slot of each."""
    slots = []
    for one in node(parent, None, ("log", "parent")), node(child, parent, ("crash", "child")):
        before = objects(store, "trees/")
        append(url, "t", [one])
        slot = max(key for key in objects(store, "trees/") if is_slot(key) and key not in before)
        slots.append(slot)
    return slots


must(url, "PUT", "/v1/trees/t?partitions=2")
a, *others = [stream(url, "t") for _ in range(24)]
b = next(b for b in others if b >> 54 != a >> 54)
parents_slot, childs_slot = fork(a, b)
assert wait_for(lambda: must(url, "GET", "/v1/trees/t")["merge_lag_s"] == 0, 30)
merges = files()

if "--collect" not in sys.argv:
    subprocess.run([EARLIER, "backup", "t", *STORE, "--backups", "s3://backups"], env=KEYS, check=True)
    STORE = ("--store", "s3://rootline", "--endpoint", store, "--backups", "s3://backups")
    must(url, "DELETE", "/v1/trees/t")
    assert run("restore", "t", *STORE)[0] == 0
else:
    c.stop("compact0", signal.SIGTERM)
    c.procs["compact0"]["command"][0] = EARLIER
    c.start("compact0")
    assert wait_for(lambda: childs_slot not in objects(store, "trees/"), 45), "no garbage was collected"
    time.sleep(2)
    assert set(files()) <= set(merges), "the earlier release has merged"
    c.procs["compact0"]["command"][0] = BIN

for name in NODES:
    c.stop(name)
# The parent's partition goes back to before its first write.
for key in objects(store, "trees/"):
    if partition_of(key) == partition_of(parents_slot) or "/levels/" in key:
        call(store, "DELETE", f"/rootline/{key}")
c.start("query0")
status, counts, _ = call(url, "GET", "/v1/trees/t/counts?kinds=crash")
path = call(url, "GET", f"/v1/trees/t/nodes/{a}/path")[0]
print(status, counts[:150].decode(), "\nthe path of its parent:", path)
verdict(
    status == 200 and json.loads(counts)["total"] and path == 404,
    "a crash is counted whose parent is unknown",
)
