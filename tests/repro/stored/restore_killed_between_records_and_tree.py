"""A restore is killed after it has published a tree's records of copies, and before the tree appears. The next backup runs, and the restore is run again.

Promises: deploying.md, Backup: a restore may run "again after an interruption". cli.md: "The records hold after a restore of either tree".
Cause: the second run kept whatever records it found.
Expected: both look-alike runs are in the restored tree, and its backup exits with 0.
--same runs no backup between the two, so the records are kept. --control leaves out the killed restore.
"""

from rig_backup import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url, store = c.url("query0"), c.url("store0")


def words(verb, tree, prefix, endpoint=store):
    return [verb, tree, "--store", prefix, "--endpoint", endpoint, "--backups", "s3://backups"]


def copy_and_back_up(leaf):
    do("copy-paths", "from", "to", leaf, "--url", url)
    do(*words("backup", "to", OLD))


must(url, "PUT", "/v1/trees/from")
first = stream(url, "from")
for at, seed in ((first, "seed-1"), (first + 2, "seed-7"), (first + 4, "seed-7")):
    append(url, "from", [node(at, None, ("log", "boot"), key=seed), node(at + 1, at, ("crash", "x"))])
do(*words("backup", "from", OLD))
do(*words("restore", "from", NEW))
copy_and_back_up(first + 1)
if "--same" in sys.argv:
    copy_and_back_up(first + 3)

if "--control" not in sys.argv:
    at_tree = threading.Event()

    def answer(method, path, _):
        if method == "PUT" and path.endswith("/new/catalog/to"):
            at_tree.set()
            return s3_error(503, "ServiceUnavailable", "Try again")

    killed = subprocess.Popen([BIN, *words("restore", "to", NEW, Proxy(store, answer).url)], env=KEYS)
    assert at_tree.wait(40)
    killed.kill()
    killed.wait()
    assert "new/catalog/to--rootline-copies" in objects(store, "new/")

if "--same" not in sys.argv:
    copy_and_back_up(first + 3)
do(*words("restore", "to", NEW))
backup = run(*words("backup", "to", NEW))
print(backup)

restored = Node("ingest", NEW, store).url
do("copy-paths", "from", "to", first + 5, "--url", restored)
nodes = must(restored, "GET", "/v1/trees/to")["nodes"]
verdict(
    nodes != 6 or backup[0],
    f"three runs of two nodes are {nodes} nodes in the restored tree, and its backup exits with {backup[0]}",
)
