"""A restore of a tree that `copy-paths` fills is killed. The next backup runs, and the restore is run again. It exits with 0, but the tree is of
the new snapshot and its records of copies are of the old one. A run that looks like one of those copied between the two is then not copied:
`copy-paths` prints the other run's id for it. And every backup of the restored tree to that prefix exits with 1.

Promises: deploying.md, Backup: a restore may run "again after an interruption", the backup "includes the records of copies", and "a tree that
was restored from this very snapshot goes on from it". cli.md: "The records hold after a restore of either tree", and "Each node of the source has
one node in the target, however many others look like it".
Cause: server/src/backup.rs `run_restore` publishes the records first, as a tree of their own, and the next run keeps whatever records it finds
("kept ..., which this store has already"). So does a single run that goes on with a newer snapshot of the tree.
Expected: both look-alike runs are in the restored tree, and its backup exits with 0.
--control leaves out the killed restore.
"""

from rig_backup import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url, store = c.url("query0"), c.url("store0")


def words(verb, tree, prefix, endpoint=store):
    return [verb, tree, "--store", prefix, "--endpoint", endpoint, "--backups", "s3://backups"]


must(url, "PUT", "/v1/trees/from")
first = stream(url, "from")
for at, seed in ((first, "seed-1"), (first + 2, "seed-7"), (first + 4, "seed-7")):
    append(url, "from", [node(at, None, ("log", "boot"), key=seed), node(at + 1, at, ("crash", "x"))])
do("copy-paths", "from", "to", first + 1, "--url", url)
do(*words("backup", "from", OLD))
do(*words("backup", "to", OLD))

if "--control" not in sys.argv:
    at_tree = threading.Event()

    def answer(method, path, _):
        if "/backups/to/trees/" in path:
            at_tree.set()
            return s3_error(503, "ServiceUnavailable", "Try again")

    killed = subprocess.Popen([BIN, *words("restore", "to", NEW, Proxy(store, answer).url)], env=KEYS)
    assert at_tree.wait(40)
    killed.kill()
    killed.wait()

do("copy-paths", "from", "to", first + 3, "--url", url)
do(*words("backup", "to", OLD))
do(*words("restore", "from", NEW))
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
