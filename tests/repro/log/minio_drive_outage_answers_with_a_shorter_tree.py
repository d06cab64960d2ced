"""MinIO has four drives, and one is away while a partition gets its first appends. Later two others are away for half a
minute. Counts then leave that partition out with a 200, and its nodes get the final `unknown_node`.

Promises B6, B7 and H5. docs/stores.md advises four drives, and says that Rootline gives an error when MinIO has too few.

Cause: MinIO formats the vanished drives anew, and then neither gives nor lists what only one of the others holds. No node notices,
since its witness is on enough drives. A partition with no manifest and no receipt passes for one that was never written
(load_stored in crates/engine/src/log/partition/lost_manifest.rs, and loss_in_old_log in old_log.rs), and the descriptor does not
record which partitions were. N1 and N4 come close to excusing this.

Expected: the whole tree or an error, at every moment. Or the nodes refuse this store.
--control has all drives in place during the appends."""

# Open: minio drive outage answers with a shorter tree
# Needs: MINIO

from rig_log import *
from rig_minio import *

minio = Minio(4)
start = lambda role: Node(role, "s3://rootline", minio.url, env=MINIO_KEYS)
ingest = start("ingest")
if ingest.process.poll() is not None:
    print("refused:", ingest.said()[-200:])
    verdict(False, "")

must(ingest.url, "PUT", "/v1/trees/t?partitions=1")
if not CONTROL:
    minio.unplug(3)
leaf = Chain(ingest.url, "t").grow(6).first + 5
time.sleep(6)
ingest.process.kill()
time.sleep(3)
if not CONTROL:
    minio.plug(3)
time.sleep(18)

query, wrong = start("query"), set()
minio.unplug(0), minio.unplug(1)
for _ in range(15):
    total = counted(query.url, "t", patience=0)
    if isinstance(total, int) and total != 6:
        wrong.add(f"counts give {total} of 6")
    if b"unknown_node" in call(query.url, "GET", f"/v1/trees/t/nodes/{leaf}/path")[1]:
        wrong.add("an acknowledged leaf is unknown")
    time.sleep(2)
verdict(wrong, f"while two of four drives are away, {' and '.join(sorted(wrong))}")
