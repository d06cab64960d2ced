"""MinIO has five drives, and one is away while three appends are saved. Later two others are away for a few seconds. A node with
--auto-recover gives those appends up for good. MinIO lists their slots throughout, and gives them again once its drives are back.

Promises B1 and H5 ("a failed read is never an absence"). docs/stores.md allows five drives, and says that Rootline notices when
MinIO denies objects that it has, and gives an error. N14 is about objects that someone would have to put back. Here none is lost.

Cause: Reader::is_hole (crates/engine/src/log/reader.rs) sees that a slot is listed and denied, but reports the same `corrupt` as for
a lost one, and so does Reader::directory. `plan` (crates/engine/src/recover.rs) cuts the partition at any such error. For names,
the same state gives the retryable store::denied.

Expected: errors while the drives are away, and all six nodes afterwards. Or the nodes refuse this store.
--control runs without --auto-recover."""

# Open: minio drive outage makes auto recover give up appends
# Needs: MINIO

from rig_log import *
from rig_minio import *

minio, began = Minio(5), time.time()
env = MINIO_KEYS | ({} if CONTROL else {"ROOTLINE_AUTO_RECOVER": "true"})
start = lambda role: Node(role, "s3://rootline", minio.url, env=env)
listed = lambda: [
    o["Key"] for o in minio.s3.list_objects_v2(Bucket="rootline", Prefix=IN_SLOT_KEYS)["Contents"]
]
ingest = start("ingest")
if ingest.process.poll() is not None:
    print("refused:", ingest.said()[-200:])
    verdict(False, "")

chain = Chain(ingest.url, "t").grow(3)
minio.unplug(4)
chain.grow(3)
time.sleep(6)
ingest.process.kill()
time.sleep(3)
minio.plug(4)
time.sleep(16)

# MinIO looks at its drives every 15 s, and formats a vanished one anew. The outage falls between two looks, and
# covers the node's second look for losses, 7 s after its start.
time.sleep((11 - (time.time() - began)) % 15)
query, slots = start("query"), listed()
time.sleep(5)
minio.unplug(0), minio.unplug(1)
for _ in range(10):
    total = counted(query.url, "t", patience=0)
    time.sleep(0.5)
print("while the drives are away:", total)
print("MinIO lists every slot:", set(slots) <= set(listed()))
minio.plug(0), minio.plug(1)
time.sleep(20)

print(
    "with all drives back, it gives every slot:",
    all(minio.s3.get_object(Bucket="rootline", Key=key)["Body"].read() for key in slots),
)
query.process.kill()
total = counted(start("query").url, "t")
verdict(total != 6, f"after a short outage of two drives, a tree of 6 acknowledged nodes counts {total}")
