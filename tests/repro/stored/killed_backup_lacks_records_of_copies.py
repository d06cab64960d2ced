"""A backup is killed after it has committed the tree, and before it has committed the tree's records of copies. The tree is then dropped
and restored, with exit code 0. It has the nodes of a copy, and no record of them. So a run that looks like the copied one is not copied:
`copy-paths` prints the other run's id for it, and the retention recipe would go on to drop its only copy.

Promises: deploying.md, Backup: "It may die at any point. The last snapshot stays whole", and "It includes the records of copies". cli.md: "The
records hold after a restore of either tree", and "Each node of the source has one node in the target, however many others look like it".
Cause: server/src/backup.rs `run_backup` commits two snapshots, the tree's first, and nothing ties one to the other.
Expected: whichever snapshot is restored, the third run adds its two nodes, and the three runs are six in the end.
--drop drops the tree at that moment, and kills nothing. The backup then exits with 0, since it takes the records' `unknown_tree` for a
tree that has none. --control lets the backup end.
"""

from rig_backup import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url, store = c.url("query0"), c.url("store0")


def words(verb, endpoint=store):
    return [verb, "to", "--store", "s3://rootline", "--endpoint", endpoint, "--backups", "s3://backups"]


must(url, "PUT", "/v1/trees/from")
first = stream(url, "from")
for at, seed in ((first, "seed-1"), (first + 2, "seed-7"), (first + 4, "seed-7")):
    append(url, "from", [node(at, None, ("log", "boot"), key=seed), node(at + 1, at, ("crash", "x"))])
do("copy-paths", "from", "to", first + 1, "--url", url)
do(*words("backup"))
do("copy-paths", "from", "to", first + 3, "--url", url)

at_records, may_go_on = threading.Event(), threading.Event()


def answer(method, path, _):
    if "/backups/to--rootline-copies/trees/" in path:
        at_records.set()
        may_go_on.wait(40)


second = subprocess.Popen([BIN, *words("backup", Proxy(store, answer).url)], env=KEYS)
assert at_records.wait(40)
if "--drop" in sys.argv:
    do("drop", "to", "--yes", "--url", url)
elif "--control" not in sys.argv:
    second.kill()
may_go_on.set()
print("the second backup exits with", second.wait())
if "--drop" not in sys.argv:
    do("drop", "to", "--yes", "--url", url)
do(*words("restore"))

restored = must(url, "GET", "/v1/trees/to")["nodes"]
assert restored == 4 or (restored == 2 and second.returncode)

counts = []
for leaf in (first + 5, first + 3):
    do("copy-paths", "from", "to", leaf, "--url", url)
    counts.append(must(url, "GET", "/v1/trees/to")["nodes"])
verdict(
    counts != [restored + 2, 6],
    f"the restored tree has {restored} nodes, and {counts} after copies of the third run and of the second",
)
