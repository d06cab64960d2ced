"""The store goes back to an older copy, as after a failover to a lagging replica, while 16 writers append to a default tree.

Expected: the nodes acknowledge nothing more and exit. Once a supervisor has started them again, the tree is what the copy held:
it verifies, answers and takes appends. If a write under way has reached the copy, calls get `corrupt` and no other error, until
`rootline recover` has mended the tree.
"""

from rig_store import *

TRIALS = int(os.environ.get("TRIALS", 4))
NODES = ["ingest0", "compact0", "query0"]


def trial():
    c = Cluster(*SMALL)
    ingest, query, store, done, acks = (
        c.url("ingest0"),
        c.url("query0"),
        c.dir + "/store",
        threading.Event(),
        [],
    )
    must(ingest, "PUT", "/v1/trees/t")
    firsts = [stream(ingest, "t") for _ in range(16)]
    for first in firsts:
        append(ingest, "t", [node(first, None, ("log", "in the copy"))])
    c.signal("store0", signal.SIGSTOP)
    shutil.copytree(store, c.dir + "/copy")
    c.signal("store0", signal.SIGCONT)

    def writer(id):
        while not done.is_set():
            began = time.time()
            if (
                call(
                    ingest,
                    "POST",
                    "/v1/trees/t/nodes",
                    {"nodes": [node(id + 1, id, ("log", "lost"))]},
                    timeout=10,
                )[0]
                == 200
            ):
                id += 1
                acks.append(began)
            else:
                time.sleep(0.05)

    writers = [threading.Thread(target=writer, args=(first,), daemon=True) for first in firsts]
    [w.start() for w in writers]
    time.sleep(5)
    c.stop("store0")
    time.sleep(0.1)
    os.rename(store, c.dir + "/gone")
    os.rename(c.dir + "/copy", store)
    restored = time.time()
    c.start("store0")
    while c.alive("ingest0") and time.time() < restored + 15:
        time.sleep(0.1)
    done.set()
    [w.join() for w in writers]
    assert not [began for began in acks if began > restored], "an append was acknowledged after the restore"

    def restart():
        for name in NODES:
            c.stop(name)
            c.start(name)

    restart()
    code, said = c.verify("t")
    was_corrupt = is_corrupt(final(query, "GET", "/v1/trees/t/counts"))
    paths = [is_corrupt(final(query, "GET", f"/v1/trees/t/nodes/{first}/path")) for first in firsts]
    opens = [is_corrupt(final(ingest, "POST", "/v1/trees/t/streams", patience=20)) for _ in range(16)]
    print(f"corrupt: {was_corrupt}, also for {sum(paths)} paths and {sum(opens)} new streams", flush=True)
    assert code == int(was_corrupt), said
    assert was_corrupt or not any(paths + opens), "a sound tree has refused a call"
    assert all(map(c.alive, NODES)), "a restarted node has exited"
    events = recover_and_append(c, c.url("store0"), was_corrupt, restart)
    for first in firsts:
        child = stream(ingest, "t")
        append(ingest, "t", [node(child, first)])
        assert final(query, "GET", f"/v1/trees/t/nodes/{child}/path")[0] == 200
    code, said = c.verify("t")
    assert code == 0, said
    c.close()
    return events


kept = [trial() for _ in range(TRIALS)]
verdict(kept != [16] * TRIALS, f"the copy had 16 nodes, and the trials have kept {kept}")
