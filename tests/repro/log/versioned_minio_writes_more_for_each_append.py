"""A MinIO bucket has versioning, which docs/operating/recovery.md relies on to put objects back. One writer appends small nodes, with no fault.
What MinIO writes to its drive for each append grows with the number of earlier appends. 0.8.0 passes.

Promise B10: appends keep their rate. Versions expire after a day at the soonest, and a busy log makes 600,000 commits a day.
Cause: crates/engine/storage/src/log/writer/recorder.rs replaces the same three keys for as long as the log lives. MinIO keeps all versions of a
key in one file, and writes that whole for each new one. Every acknowledgement waits for such a write.
Expected: later appends cost about as much as the first.
--control has no versioning."""

# Needs: MINIO

from rig_log import CONTROL, Chain
from rig_minio import *

minio = Minio(1)
if not CONTROL:
    minio.s3.put_bucket_versioning(Bucket="rootline", VersioningConfiguration={"Status": "Enabled"})
ingest, _ = (Node(role, "s3://rootline", minio.url, MINIO_KEYS) for role in ("ingest", "compact"))
chain = Chain(ingest.url, "t")


def written():
    return int(re.search(r"wchar: (\d+)", open(f"/proc/{minio.server.pid}/io").read())[1])


def median_kib(appends=100):
    costs = []
    for _ in range(appends):
        before = written()
        chain.grow()
        costs.append(written() - before)
    return sorted(costs)[appends // 2] >> 10


first = median_kib()
chain.grow(1000)
later = median_kib()
print(f"{first} KiB, and later {later}")
verdict(
    later > 5 * first, f"MinIO writes {first} KiB for an append at first, and {later} KiB after 1,100 appends"
)
