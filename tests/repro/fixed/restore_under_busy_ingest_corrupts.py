"""The store goes back to an older copy, as after a failover to a lagging replica, while 16 writers append to a default tree.

Expected: the nodes acknowledge nothing more and exit. Once a supervisor has started them again, the tree is what the copy held:
it verifies, answers and takes appends. If a write under way has reached the copy, `rootline recover` must mend the tree.
"""

# Open: After some failovers under a busy ingest node, the tree is corrupt until `rootline recover` has run.

from rig_store import *

TRIALS = int(os.environ.get("TRIALS", 4))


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
    for name in ["ingest0", "compact0", "query0"]:
        c.stop(name)
        c.start(name)
    code, said = c.verify("t")
    paths = [call(query, "GET", f"/v1/trees/t/nodes/{first}/path")[0] for first in firsts]
    counts = call(query, "GET", "/v1/trees/t/counts")[0]
    opens = [call(ingest, "POST", "/v1/trees/t/streams")[0] for _ in range(16)]
    late = sum(began > restored for began in acks)
    print(
        f"verify exits {code}, counts {counts}, {paths.count(200)}/16 paths, {opens.count(200)}/16 new streams, {late} late acks; {said.strip()[-170:]!r}",
        flush=True,
    )
    assert not late, "an append was acknowledged after the restore"
    if is_corrupt := bool(code or counts != 200):
        print(recover(c.url("store0")))
        assert c.verify("t")[0] == 0
        assert wait_for(lambda: call(query, "GET", "/v1/trees/t/counts")[0] == 200, 10)
        assert all(call(query, "GET", f"/v1/trees/t/nodes/{first}/path")[0] == 200 for first in firsts)
    c.close()
    return is_corrupt


verdict(any(trial() for _ in range(TRIALS)), "a restore under a busy ingest node left the tree corrupt")
