"""Writers send 4 MB/s, and the compact node has a link of 7 MB/s, on which 0.5.0 keeps up.

Promise L5 and B14: garbage is deleted once its time is over, and compaction keeps up.

Cause: jobs/gate.rs, read_spare, reads each file whole before its delete, over the link that the merges need.

Expected: the number of slots in the store stops growing after half a minute.
--control sets `--replica-lag 0`, which leaves those reads out."""

# By hand: it loads the cluster for 80 s.
# Open: The collector reads all garbage before it deletes it, so on a narrow link it falls ever further behind a load that 0.5.0 carried.

import base64

from rig_store import *

c = Cluster(*SMALL, "--memory", "1GiB")
if "--control" in sys.argv:
    c.stop("compact0", signal.SIGTERM)
    c.procs["compact0"]["env"]["ROOTLINE_REPLICA_LAG"] = "0"
    c.start("compact0")
c.faults(links={"compact": 7e6})
ingest = c.url("ingest0")
must(ingest, "PUT", "/v1/trees/t?partitions=8")


def write():
    a = stream(ingest, "t")
    for n in range(1000):
        due = time.time() + 0.25
        event = {"kind": "log", "body_base64": base64.b64encode(os.urandom(31250)).decode()}
        append(ingest, "t", [{**node(a + n, a + n - 1 if n else None), "events": [event]}])
        time.sleep(max(0, due - time.time()))


for _ in range(32):
    threading.Thread(target=write, daemon=True).start()
slots = []
for _ in range(8):
    time.sleep(10)
    slots.append(len(stored_slots(c.url("store0"))))
print("slots in the store, every 10 s:", slots)
verdict(slots[-1] > 1.4 * slots[3], "merged slots pile up")
