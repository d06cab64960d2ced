"""The store fails over to a replica that has a merge's claim and not yet its file. The merge is then published there, and the slots that
it replaces are collected. Nodes that the replica held are gone for good.

Promise R12 and B1 (docs/operating/deploying.md: "Started again, the nodes serve what the copy holds"; docs/internals/promises.md: "nothing is built on" what is
lost). The exceptions there are deletes and commits that cross the restore with no failure between. Here all requests fail for a second, and
the write of the manifest begins after that.

Cause: jobs/worker.rs, update, publishes a finished job if its claim is in the manifest and that has not gone back, and the replica has that
very version. Nothing looks for the job's files, or at the witness, between the uploads and the swap. jobs/gate.rs then allows the deletes,
since the manifest is the store's own. The window is all of any job's life: a merge, an archiving or a table's merge.

Expected: the five nodes that the replica held.
--control takes the replica a moment later, when it has the file."""

from rig_gateway import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, query, gateway = c.url("ingest0"), c.url("query0"), Gateway(c)
c.stop("compact0", signal.SIGTERM)
must(ingest, "PUT", "/v1/trees/t?partitions=1")
a = stream(ingest, "t")
append(ingest, "t", [node(a + n, a + n - 1 if n else None, ("log", "in the replica")) for n in range(5)])
time.sleep(4)
primary, is_control = gateway.store, "--control" in sys.argv
lock, uploaded, failed = threading.Lock(), threading.Event(), threading.Event()
slots = lambda store: len(stored_slots(store))
has_run = lambda: any("/0/data/" in key for key in objects(primary, "trees/"))


def watch(method, path):
    with lock:
        if method == "PUT" and "/0/data/" in path and not uploaded.is_set():
            if not is_control:
                gateway.replicate()
            uploaded.set()
        elif path.endswith("/0/manifest") and uploaded.is_set() and not failed.is_set() and has_run():
            if is_control:
                gateway.replicate()
            gateway.store = Proxy(primary, lambda *_: s3_error(503, "ServiceUnavailable", "outage")).url
            failed.set()


gateway.holds = watch
c.start("compact0", wait=False)
assert failed.wait(40), "no merge began"
time.sleep(1)
print("slots with commits in the replica:", slots(gateway.replica))
gateway.store = gateway.replica
time.sleep(3)
print("nodes that went on:", [name for name in gateway.nodes if c.alive(name)])
gateway.restart_nodes()
wait_for(lambda: not slots(gateway.replica), 60)
print("and after the collection:", slots(gateway.replica))

status, body, _ = call(query, "GET", f"/v1/trees/t/nodes/{a + 4}/path")
print("the last node's path:", status, body[:170], "\nverify:", *c.verify("t", gateway.store))
verdict(
    status != 200 or len(json.loads(body)["nodes"]) != 5,
    f"the path of nodes that the replica held gives {status}, and {slots(gateway.replica)} of their slots are left",
)
