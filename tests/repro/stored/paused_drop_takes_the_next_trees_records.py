"""The node that drops a tree is paused for a few seconds, and others finish the drop. `copy-paths` makes the name's next tree. When the node wakes,
it drops that tree's records of copies. The next copy takes another run that looks alike for the one that was copied, adds nothing, and exits with 0.
With --restore the drop is undone instead. `restore` says "kept to--rootline-copies", and the tree appears without them.

Promises: pausing a node costs time and never a right answer (F1); a late drop cannot hit the next tree of that name (the changelog of 0.3.0);
"Each node of the source has one node in the target, however many others look like it" (docs/reference/cli.md).

Cause: `drop_tree` in server/src/routes/trees.rs frees the name first, and then drops the records by the incarnation that they had before. But the next tree
does not get records of its own: `Records::open` (cli/src/import/copy/records.rs) and `restore_records` (crates/engine/admin/src/backup/records.rs) adopt those that are there.

Expected: the two runs are two nodes in the target.
--control wakes the node before the next tree is made."""

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
dropper, url, store = c.url("query0"), c.url("ingest0"), c.url("store0")
c.stop("compact0", signal.SIGTERM)  # It would race the paused node.
BACKUP = ("to", "--store", "s3://rootline", "--endpoint", store, "--backups", "s3://backups")


def do(*command):
    code, said = run(*command)
    print(command[0], "->", said.replace("\n", " "))
    assert code == 0
    return said.split()[0]


def wake():
    c.signal("query0", signal.SIGCONT)
    print("drop ->", drop.wait())


must(url, "PUT", "/v1/trees/from")
one = stream(url, "from")
append(url, "from", [node(id, None, ("crash", "disk full")) for id in (one, one + 1)])
first = do("copy-paths", "from", "to", one, "--url", url)
do("backup", *BACKUP)

# The pause comes just as the descriptor says that the tree is being dropped, or for a restore at the drop's next write.
c.faults(
    hold={"method": "PUT", "key_contains": "catalog/to", "at": "reply", "skip": int("--restore" in sys.argv)}
)
drop = subprocess.Popen([BIN, "drop", "to", "--yes", "--url", dropper], env=KEYS)
atexit.register(drop.kill)
assert wait_for(lambda: must(store, "GET", "/_stats")["held"], 20, pause=0.01)
c.signal("query0", signal.SIGSTOP)
c.faults()
if "--control" in sys.argv:
    wake()

restore = None
if "--restore" in sys.argv:
    restore = subprocess.Popen([BIN, "restore", *BACKUP], env=KEYS)
    atexit.register(restore.kill)
    time.sleep(1.5)
else:
    first = do("copy-paths", "from", "to", one, "--url", url)
if "--control" not in sys.argv:
    wake()
assert not restore or restore.wait() == 0

print("the records:", call(url, "GET", "/v1/trees/to--rootline-copies")[0])
second = do("copy-paths", "from", "to", one + 1, "--url", url)
nodes = must(url, "GET", "/v1/trees/to")["nodes"]
verdict(first == second or nodes != 2, f"two runs were copied, and the target has {nodes} node")
