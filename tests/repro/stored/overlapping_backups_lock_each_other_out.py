"""A tree that `copy-paths` fills and its restored copy are backed up to one prefix at the same time. One run exits with 0 and the other with 75,
as promised. But the loser has committed its records of copies. So the prefix has the winner's tree and the loser's records, and from then on
every backup of either exits with 1, and the snapshot never moves again. With 0.5.0 the winner goes on.

Promise: deploying.md, Backup: "Of runs that overlap, even of a tree and its restored copy, one commits and the others exit with 75."
Cause: crates/engine/admin/src/backup/records.rs `back_up_with_records` commits the records before the swap that decides between the runs.
Expected: the winner's next backup exits with 0.
--control gives the restored copy a plain append in place of a copy.
"""

from rig_backup import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url, store = c.url("query0"), c.url("store0")


def words(verb, tree, prefix, endpoint=store):
    return [verb, tree, "--store", prefix, "--endpoint", endpoint, "--backups", "s3://backups"]


def held_before_the_trees_commit(prefix):
    """Starts a backup. Returns a function that lets it end, and gives its exit code."""
    has_come, may_go = threading.Event(), threading.Event()

    def answer(method, path, _):
        if method == "PUT" and path.endswith("/to/snapshot"):
            has_come.set()
            may_go.wait()

    backup = subprocess.Popen([BIN, *words("backup", "to", prefix, Proxy(store, answer).url)], env=KEYS)
    atexit.register(backup.kill)
    assert has_come.wait(40)
    return lambda: may_go.set() or backup.wait()


must(url, "PUT", "/v1/trees/from")
first = stream(url, "from")
append(url, "from", [node(first + n, None, ("log", f"run {n}")) for n in range(2)])
do("copy-paths", "from", "to", first, "--url", url)
for tree in ("from", "to"):
    do(*words("backup", tree, OLD))
    do(*words("restore", tree, NEW))
restored = Node("ingest", NEW, store).url
if "--control" in sys.argv:
    append(restored, "to", [node(stream(restored, "to"), None)])
else:
    do("copy-paths", "from", "to", first + 1, "--url", restored)
append(url, "to", [node(stream(url, "to"), None)])

ends = [held_before_the_trees_commit(prefix) for prefix in (OLD, NEW)]
codes = [end() for end in ends]
assert codes == [0, 75], codes

append(url, "to", [node(stream(url, "to"), None)])
again = [run(*words("backup", "to", prefix)) for prefix in (OLD, NEW)]
print(again)
verdict(
    again[0][0] != 0,
    f"the next backup of the tree that won exits with {again[0][0]}, and the other's with {again[1][0]}",
)
