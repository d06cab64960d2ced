"""After a restore that loses under 4 s, an append that is sent AFTER the restore is acknowledged on a lost parent, and the tree is corrupt for good.

Promise R11: a node whose store went back "acknowledges no append that came after the restore" (docs/operating/deploying.md), R12: the tree stays
sound, and B4: an unknown parent is refused. The documents except only a request that "was begun before [the restore] and takes effect after it,
with no failure between". Here the store is killed and started again on the copy, and the append is sent only once it is back.

Cause: ingest/parents.rs, look_up, takes the parent from the node's cache. ingest/log.rs, Log::commit, then looks only at its own partition's
last slots, which were spared, and at the witness, which is raised only every 4 s (store/witness.rs). Nothing looks at the parent's slot.

Expected: the append fails, or its path can be read after the restart.
--control waits 5 s before the store goes back, so that the witness shows the loss."""

from rig import *

control = "--control" in sys.argv


def attempt():
    c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
    ingest, query, store = c.url("ingest0"), c.url("query0"), c.dir + "/store"
    must(ingest, "PUT", "/v1/trees/t")
    a, b = stream(ingest, "t"), stream(ingest, "t")  # in two partitions
    append(ingest, "t", [node(a, None, ("log", "root"))])
    time.sleep(0.5)

    c.signal("store0", signal.SIGSTOP)
    time.sleep(0.05)
    shutil.copytree(store, store + ".copy")
    c.signal("store0", signal.SIGCONT)
    append(ingest, "t", [node(a + 1, a, ("log", "lost"))])
    time.sleep(5 * control)
    c.stop("store0")
    os.rename(store, store + ".lost")
    os.rename(store + ".copy", store)
    c.start("store0")

    status = call(
        ingest, "POST", "/v1/trees/t/nodes", {"nodes": [node(b, a + 1, ("crash", "child"))]}, timeout=15
    )[0]
    print("an append after the restore, on a lost parent:", status)
    for name in ("ingest0", "query0", "compact0"):
        c.stop(name)
    for name in ("ingest0", "query0", "compact0"):
        c.start(name)
    answers = {
        route: call(query, "GET", "/v1/trees/t" + route)[:2]
        for route in (f"/nodes/{b}/path", f"/nodes/{a + 1}/path", "/export")
    }
    for route, answer in answers.items():
        print("after the restart,", route, answer[0], answer[1][:300].decode())
    print("verify:", c.verify("t"))
    c.close()
    return status == 200 and answers[f"/nodes/{b}/path"][0] != 200


# The node sometimes notices the restore by the roster first.
verdict(
    attempt() or attempt() or attempt(),
    "an append that came after the restore was acknowledged on a lost parent, and its path is corrupt",
)
