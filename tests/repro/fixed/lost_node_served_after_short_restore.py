"""The store goes back by under a second, as after a failover to a replica that lags. Only a query node keeps running.

Expected (deploying.md): it answers with nodes that were lost "for 7 s at most". Its witness is raised every 4 s, so most such
losses pass unseen, and a cached path never reads the log again. Up to three tries, since a raise may fall into the lost time.
"""

from rig import *


def trial():
    c = Cluster(*SMALL)
    ingest, query, store = c.url("ingest0"), c.url("query0"), c.dir + "/store"
    read = lambda id: call(query, "GET", f"/v1/trees/t/nodes/{id}/path", timeout=10)[0]
    must(ingest, "PUT", "/v1/trees/t?partitions=1")
    first = stream(ingest, "t")
    append(ingest, "t", [node(first, None, ("log", "in the copy"))])
    assert read(first) == 200
    time.sleep(1)
    c.signal("store0", signal.SIGSTOP)
    time.sleep(0.1)
    shutil.copytree(store, c.dir + "/copy")
    c.signal("store0", signal.SIGCONT)
    append(ingest, "t", [node(first + 1, first, ("log", "lost"))])
    assert read(first + 1) == 200
    for name in ["ingest0", "compact0", "store0"]:
        c.stop(name)
    time.sleep(0.1)
    os.rename(store, c.dir + "/gone")
    os.rename(c.dir + "/copy", store)
    for name in ["store0", "ingest0", "compact0"]:
        c.start(name)
    restored = time.time()
    while time.time() < restored + 20 and read(first + 1) == 200:
        time.sleep(0.5)
    served = time.time() - restored
    print(
        f"the lost node was served for {served:.0f} s; a restarted node says",
        call(ingest, "GET", f"/v1/trees/t/nodes/{first + 1}/path")[0],
        flush=True,
    )
    c.close()
    return served


verdict(any(trial() > 10 for _ in range(3)), "a lost node is served for longer than 7 s")
