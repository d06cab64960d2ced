"""After a restore of any length, an ingest node that had been idle takes a lost parent from a peer's cache, and the tree is corrupt for good.

Promise R11: no append that came after the restore is acknowledged; R12: the tree stays sound; B4: an unknown parent is refused. The loss is 10 s
here, so the witness could show it, and the append is sent only once the store is back on the copy.

Cause: node.rs, Node::answer, Request::Ancestries, answers from the cache on a look at the witness that is up to 3 s old. The node that commits
(ingest/log.rs, Log::commit) looks only at its own slots and its own witness, and neither has changed since the copy.

Expected: the append fails, or its path can be read after the restart.
--control sends the append 4 s later."""

from rig import *


def attempt():
    c = Cluster("--ingest", "2", "--query", "1", "--compact", "1", *INSTANT, "--memory", "512MiB")
    query, store, nodes = c.url("query0"), c.dir + "/store", ["ingest0", "ingest1", "query0", "compact0"]
    must(query, "PUT", "/v1/trees/t?partitions=8")
    opened = [call(query, "POST", "/v1/trees/t/streams") for _ in range(8)]
    first_ids = {headers["Rootline-Route"]: int(json.loads(body)["first_id"]) for _, body, headers in opened}
    busy, idle = c.url("ingest0"), c.url("ingest1")
    a, b = first_ids[busy], first_ids[idle]
    append(busy, "t", [node(a, None, ("log", "root"))])
    time.sleep(18)  # until the second node counts as idle

    c.signal("store0", signal.SIGSTOP)
    time.sleep(0.05)
    shutil.copytree(store, store + ".copy")
    c.signal("store0", signal.SIGCONT)
    for n in range(1, 21):
        time.sleep(0.5)
        append(busy, "t", [node(a + n, a + n - 1, ("log", "lost"))])
    c.stop("store0")
    os.rename(store, store + ".lost")
    os.rename(store + ".copy", store)
    c.start("store0")
    time.sleep(4 * ("--control" in sys.argv))

    status = call(
        idle, "POST", "/v1/trees/t/nodes", {"nodes": [node(b, a + 20, ("crash", "child"))]}, timeout=15
    )[0]
    print("an append after the restore, on a lost parent:", status)
    for name in nodes:
        c.stop(name)
    for name in nodes:
        c.start(name)
    path = call(query, "GET", f"/v1/trees/t/nodes/{b}/path")
    print(
        "its path after the restart:",
        path[0],
        path[1][:200].decode(),
        "| verify exits with",
        c.verify("t")[0],
    )
    c.close()
    return status == 200 and path[0] != 200


# A node sometimes notices the restore by the roster first.
verdict(
    attempt() or attempt() or attempt(),
    "an append that came after a loss of 10 s was acknowledged on a lost parent, and its path is corrupt",
)
