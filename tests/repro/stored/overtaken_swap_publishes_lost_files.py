"""The store fails over to a replica that has a merge's claim and not yet its file, while the swap that publishes the merge is on its way.
No request fails.

Promise R12 (docs/operating/deploying.md: "Started again, the nodes serve what the copy holds").
Cause: the replica had the very version of the manifest that the swap replaces.

Expected: the five nodes that the replica held. --kill ends the compact node at the failover. --control lets the swap land before it."""

from rig_gateway import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, query, gateway = c.url("ingest0"), c.url("query0"), Gateway(c)
c.stop("compact0", signal.SIGTERM)
must(ingest, "PUT", "/v1/trees/t?partitions=1")
a = stream(ingest, "t")
append(ingest, "t", [node(a + n, a + n - 1 if n else None, ("log", "in the replica")) for n in range(5)])
lock, uploaded, looked = threading.Lock(), threading.Event(), threading.Event()


def is_publishing(method, path):
    with lock:
        if method == "PUT" and "/0/data/" in path and not uploaded.is_set():
            gateway.replicate()
            uploaded.set()
        elif method == "GET" and "/0/data/" in path:
            looked.set()
    return method == "PUT" and path.endswith("/0/manifest") and looked.is_set()


gateway.holds = is_publishing
c.start("compact0", wait=False)
gateway.fail_over("--control" in sys.argv, kills="compact0" if "--kill" in sys.argv else None)
time.sleep(1)
gateway.restart_nodes()

status, body, _ = call(query, "GET", f"/v1/trees/t/nodes/{a + 4}/path")
code, said = c.verify("t", gateway.store)
print("the last node's path:", status, body[:170], "\nverify:", said)
verdict(
    status != 200 or len(json.loads(body)["nodes"]) != 5 or code != 0,
    f"the path of nodes that the replica held gives {status}, and verify exits with {code}",
)
