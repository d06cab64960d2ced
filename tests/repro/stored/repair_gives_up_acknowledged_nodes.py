"""A cluster is shut down cleanly after its last append, one log object is then lost, and the operator follows the alert's runbook.

Promise B1 and R13: acknowledged nodes survive, and a hole gives `corrupt`, never a shorter log. docs/operating/operating.md#alerts: "Run
`rootline verify --repair`, and restore the objects that it still calls damaged." X1: no node is counted without its ancestors.

Cause: lsm/holes.rs, lower_overtaken_record, takes any writer that ended within 4 s of its last commit for one that a failover overtook.
The store never went back here, and a child in another partition proves that. The next owner's fence takes the slot's number.

Expected: the repair names the slot as damaged and leaves the gap, so that putting it back mends the tree, as in 0.5.0.
--control lets the writer live for 6 s more."""

from rig_store import *


def loses_nodes():
    c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
    store, ingest, query = c.url("store0"), c.url("ingest0"), c.url("query0")
    c.stop("compact0", signal.SIGTERM)
    must(ingest, "PUT", "/v1/trees/t?partitions=2")
    a, *others = [stream(ingest, "t") for _ in range(12)]
    append(ingest, "t", [node(a, None, ("log", "root"))])
    before = objects(store)
    append(ingest, "t", [node(a + 1, a, ("log", "acknowledged"))])
    slot = [key for key in stored_slots(store) if key not in before][-1]
    b = next(b for b in others if b >> 42 != a >> 42)
    append(ingest, "t", [node(b, a + 1, ("log", "its child"))])
    time.sleep(6 * ("--control" in sys.argv))
    for name in "ingest0", "query0":
        c.stop(name, signal.SIGTERM)
    saved = lose(store, slot)

    code, said = run("verify", "t", "--repair", "--store", "s3://rootline", "--endpoint", store)
    print(f"verify --repair exits {code}: {said[-900:]}")
    for name in "ingest0", "query0":
        c.start(name)
    counts = call(query, "GET", "/v1/trees/t/counts")
    print("counts:", counts[0], counts[1][:200])
    print("the acknowledged node:", *call(query, "GET", f"/v1/trees/t/nodes/{a + 1}/path")[:2])
    other = {"nodes": [node(a + 1, a, ("log", "another"))]}
    print("another node under its id:", call(ingest, "POST", "/v1/trees/t/nodes", other)[0])
    for key, content in saved.items():
        print("putting it back:", call(store, "PUT", f"/rootline/{key}", content, {"If-None-Match": "*"})[0])
    for name in "ingest0", "query0":
        c.stop(name)
        c.start(name)
    status, path, _ = call(query, "GET", f"/v1/trees/t/nodes/{b}/path")
    print("the child's path:", status, path[:600])
    put_back(store, saved)
    assert b"acknowledged" in call(query, "GET", f"/v1/trees/t/nodes/{b}/path")[1], (
        "overwriting does not help"
    )
    c.close()
    return b"acknowledged" not in path


# The witness may happen to be raised in between.
tries = 1 if "--control" in sys.argv else 4
verdict(any(loses_nodes() for _ in range(tries)), "a lost slot cannot be put back into its empty key")
