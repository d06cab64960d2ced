"""On MinIO with three drives, one drive is away for a while, and later another. Never are two away, and no byte is lost, but a tree is gone for good.

Promises B1, H5, W1 ("200 if it exists"). docs/operating/stores.md names MinIO, with no release or layout. For an object that it cannot read a quorum of, MinIO
answers NoSuchKey and *ignores the conditions of a PUT* (https://github.com/minio/minio/issues/21603; mended by pull request 21653, of October 2025). It
still lists the object. The release that .ci/run installs, 2025-01-20, does so. The stand-in never does.

Cause: the fault is MinIO's. But store/probe.rs accepts that release, although it also takes If-Match on an absent key (issue 21526), which would tell it
apart; and Store::swap replaces a descriptor on one NoSuchKey, although the listing of catalog/ has it.

Expected: the nodes refuse such a store, or the acknowledged node is there at the end. Needs MINIO.
--control has four drives, where a quorum is left."""

# Needs: MINIO

from rig_minio import *

minio = Minio(4 if "--control" in sys.argv else 3)
start = lambda: Node("ingest", "s3://rootline", minio.url, env=MINIO_KEYS)
ingest = start()
if ingest.process.poll() is not None:
    print("refused:", ingest.said()[-200:])
    verdict(False, "")

minio.unplug(2)
must(ingest.url, "PUT", "/v1/trees/t")
a = stream(ingest.url, "t")
append(ingest.url, "t", [node(a, None, ("log", "acknowledged"))])
time.sleep(3)
minio.plug(2)
time.sleep(20)
print("with all drives back, MinIO is healthy:", minio.is_healthy())
ingest.process.terminate()
ingest.process.wait()
ingest = start()

minio.unplug(1)
print("the node, with another drive away:", *call(ingest.url, "GET", f"/v1/trees/t/nodes/{a}/path")[:2])
print("a job starts, and creates the tree unless it exists:", call(ingest.url, "PUT", "/v1/trees/t")[0])
minio.plug(1)
time.sleep(20)

ingest.process.kill()
ingest = start()
status, body, _ = call(ingest.url, "GET", f"/v1/trees/t/nodes/{a}/path")
print("the node, with all drives back:", status, body[:200].decode())
verdict(status != 200, f"after two separate outages of one drive, an acknowledged node gets {status}")
