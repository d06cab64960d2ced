"""A tree and its restored copy have each grown, and are backed up to one prefix at once. The tree's run commits first. The other's reads of the
backup's slots are garbled, the same way every time. It takes them for damaged, and writes its own over them.

Promises: deploying.md, Backup: "The last snapshot stays whole", and "A backup that exits with 0 can be restored".
Cause: crates/engine/admin/src/backup/shelf.rs replaced what read as damaged before its own commit.
Expected: the committed backup is restored.
--control garbles nothing.
"""

from rig_backup import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url, store = c.url("query0"), c.url("store0")
c.stop("compact0")
TREE, COPY, LAST = "s3://rootline", "s3://rootline/copy", "s3://rootline/last"


def words(verb, prefix, endpoint=store):
    return [verb, "t", "--store", prefix, "--endpoint", endpoint, "--backups", "s3://backups"]


def grow(url, body):
    append(url, "t", [node(stream(url, "t"), None, ("log", body))])


must(url, "PUT", "/v1/trees/t?partitions=1")
grow(url, "shared")
do(*words("backup", TREE))
do(*words("restore", COPY))
grow(url, "tree")
grow(Node("ingest", COPY, store).url, "copy")

at_slots, may_go_on = threading.Event(), threading.Event()


def answer(method, path, headers):
    if method == "GET" and path.startswith("/backups/") and is_folder_slot(path) and "?" not in path:
        at_slots.set()
        may_go_on.wait(40)
        status, body, reply = call(store, method, path, None, dict(headers))
        if status == 200 and "--control" not in sys.argv:
            return status, body[:-1] + bytes([body[-1] ^ 1]), reply


loser = subprocess.Popen([BIN, *words("backup", COPY, Proxy(store, answer).url)], env=KEYS)
assert at_slots.wait(40)
do(*words("backup", TREE))
may_go_on.set()
assert loser.wait() != 0

code, said = run(*words("restore", LAST))
verdict(code != 0 or "2 nodes" not in said, f"the restore of the committed backup exits with {code}: {said}")
