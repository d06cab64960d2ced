"""The store goes back to an older copy while one write of a log slot is on its way, which on a busy log is most of the time.

Expected (deploying.md): the ingest node "acknowledges no append that came after the restore", and exits. So any append that is
sent after the restore and acknowledged must be readable after a restart, in a sound tree.
Tried with a copy that is 1 s old, and one of 10 s.
"""

from rig import *


def trial(age):
    c = Cluster(*SMALL)
    ingest, query, store = c.url("ingest0"), c.url("query0"), c.dir + "/store"
    must(ingest, "PUT", "/v1/trees/t?partitions=1")
    first = stream(ingest, "t")
    append(ingest, "t", [node(first, None, ("log", "in the copy"))])
    time.sleep(0.5)
    c.signal("store0", signal.SIGSTOP)
    time.sleep(0.1)
    shutil.copytree(store, c.dir + "/copy")
    c.signal("store0", signal.SIGCONT)
    send = lambda id: call(
        ingest, "POST", "/v1/trees/t/nodes", {"nodes": [node(id, first, ("log", "step"))]}, timeout=15
    )[0]
    id, end = first + 1, time.time() + age
    while time.time() < end:
        id += send(id) == 200

    # The next slot's write is slow, and the store is replaced under it. The node tries it again on the restored store.
    c.faults(hold={"method": "PUT", "key_contains": IN_SLOT_KEYS, "count": 9})
    slow = ThreadPoolExecutor(1).submit(send, id)
    time.sleep(0.2)
    c.stop("store0")
    time.sleep(0.1)
    os.rename(store, c.dir + "/gone")
    os.rename(c.dir + "/copy", store)
    c.start("store0")
    slow.result()

    acked, began = [], time.time()
    while time.time() < began + 20 and send(id + 1 + len(acked)) == 200:
        acked.append(id + 1 + len(acked))
    print(
        f"copy of {age} s ago: {len(acked)} appends sent after the restore were acknowledged in {time.time() - began:.1f} s;"
        f" the node {'still runs' if time.time() > began + 20 else 'stopped'}"
    )
    for name in ["ingest0", "compact0", "query0"]:
        c.stop(name)
        c.start(name)
    replies = [call(query, "GET", f"/v1/trees/t/nodes/{id}/path")[:2] for id in acked[-40:]]
    unreadable = [reply for reply in replies if reply[0] != 200]
    print(
        f"  after a restart, {len(unreadable)} of the last {len(replies)} cannot be read:",
        unreadable[:1],
        flush=True,
    )
    lost = len(acked) if unreadable or c.verify("t")[0] else 0
    c.close()
    return lost


lost = trial(1) or trial(10)
verdict(lost, f"{lost} appends were acknowledged after a restore, into a tree that is now corrupt")
