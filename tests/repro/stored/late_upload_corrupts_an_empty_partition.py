"""The store goes back to a copy in which a partition was still empty, and a merge's upload is repeated into it. The sound copy is `corrupt` for good.

Promise R12 (docs/operating/deploying.md: "Started again, the nodes serve what the copy holds"; the exceptions in docs/internals/promises.md are commits and
deletes). The error asks for a manifest that the copy never had, and `verify --repair` does not help.

Cause: lsm/lost_manifest.rs `is_uncollected` now takes an empty log for a collected one, so any data file without a manifest is a loss,
although the partition has no watermark, so that nothing was collected. store/mod.rs `upload` repeats with no look at the witness.

Expected: the copy's one node, if need be after `rootline recover`.
--control kills the compact node before the restore."""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, query, store = c.url("ingest0"), c.url("query0"), c.url("store0")
nodes, folder = ["ingest0", "query0"], c.dir + "/store"
c.stop("compact0", signal.SIGTERM)
must(ingest, "PUT", "/v1/trees/t?partitions=1")
append(ingest, "t", [node(stream(ingest, "t"), None, ("log", "kept"))])
must(ingest, "PUT", "/v1/trees/t?partitions=2")
for name in [*nodes, "store0"]:
    c.stop(name, signal.SIGTERM)
shutil.copytree(folder, folder + ".copy")
for name in ["store0", *nodes]:
    c.start(name)

uploading, restored = threading.Event(), threading.Event()
delayed_receipts = ThreadPoolExecutor(1000)


def deliver_late(method, path, headers):
    restored.wait(120)
    time.sleep(2)
    return call(store, method, path, headers.body, dict(headers))


def answer(method, path, headers):
    is_upload = method == "PUT" and "/1/data/" in path
    if is_upload and not restored.is_set():
        uploading.set()
        return s3_error(503, "ServiceUnavailable", "the outage begins")
    if uploading.is_set() and not is_upload:  # so that the upload is the first request that gets through
        if method == "PUT" and folder_slots_among([path.removeprefix("/rootline/")]):
            return delayed_receipts.submit(deliver_late, method, path, headers).result()
        return deliver_late(method, path, headers)


compact = Node("compact", "s3://rootline", Proxy(store, answer).url)
for _ in range(12):
    append(ingest, "t", [node(stream(ingest, "t"), None, ("log", "lost"))])
assert uploading.wait(30)
for name in nodes:
    c.stop(name)
if "--control" in sys.argv:
    compact.process.kill()
c.stop("store0")
shutil.rmtree(folder)
os.rename(folder + ".copy", folder)
c.start("store0")
restored.set()
wait_for(lambda: compact.process.poll() is not None, 10)
compact.process.kill()
delayed_receipts.shutdown()  # receipt_that_lands_after_a_recovery.py has the other order
print("partition 1 of the copy has", [key for key in objects(store, "trees/") if "/1/" in key])

code, said = recover(store)
print(said)
assert code == 0, said
for name in nodes:
    c.start(name)
status, body, _ = call(query, "GET", "/v1/trees/t/counts")
print("counts:", status, body[:150])
verdict(
    status != 200 or json.loads(body)["total"] != 1,
    f"counts of the restored tree give {status}, also after a recovery",
)
