"""Writers send 4 MB/s, and the compact node has a link of 7 MB/s.

Promise L5 and B14: garbage is deleted once its time is over, and compaction keeps up.

Expected: the collector reads no merged slot. The stored slots grow by under 40% from second 40 to 80, and from 70 to 140."""

# By hand: it loads the cluster for 140 s.

import base64

from rig_store import *

c = Cluster(*SMALL, "--memory", "1GiB")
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
for _ in range(14):
    time.sleep(10)
    slots.append(len(stored_slots(c.url("store0"))))
print("slots in the store, every 10 s:", slots)
read = metric(c, "compact0", 'rootline_stage_read_bytes_total{stage="collection"}')
piles_up = slots[7] > 1.4 * slots[3] or slots[-1] > 1.4 * slots[6]
verdict(piles_up or read > 50e6, f"merged slots pile up; the collector has read {read} bytes")
