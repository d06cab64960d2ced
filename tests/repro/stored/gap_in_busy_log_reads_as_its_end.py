"""One slot of a busy log is lost, and two slots follow it. The gap reads as the log's end, and the next owner overwrites the two sound slots.

Promise R13 ("a hole in a log gives `corrupt`, never a shorter log"), R14 (after the loss of one object Rootline "deletes nothing more"), R2, B1.
0.3.0 gave `corrupt`. docs/internals/promises.md admits the shorter log, but not that the slots behind the gap are destroyed.

Cause: lsm/holes.rs, first_that_is_no_stray, takes up to two slots without a voucher for strays. Partition::write_slot replaces them with If-Match.

Expected: every acknowledged node or an error, and every node once the lost slot has been put back.
--control deletes nothing."""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, query, store = c.url("ingest0"), c.url("query0"), c.url("store0")
c.stop("compact0")  # so that the slots are still the only copy
must(ingest, "PUT", "/v1/trees/t?partitions=1")
a, acked, end = stream(ingest, "t"), 0, time.time() + 3
while time.time() < end:
    append(ingest, "t", [node(a + acked, a + acked - 1 if acked else None, ("log", "step"))])
    acked += 1
c.stop("ingest0"), c.stop("query0")
lost = {} if "--control" in sys.argv else lose(store, stored_slots(store)[-3])
c.start("ingest0"), c.start("query0")

status, body, _ = call(query, "GET", "/v1/trees/t/counts")
total = json.loads(body)["total"] if status == 200 else None
print(f"{acked} acknowledged; counts: {status} {total or body[:150]}; verify exits {c.verify('t')[0]}")
status, body, _ = call(ingest, "POST", "/v1/trees/t/streams")
for n in range(3 * (status == 200)):
    append(ingest, "t", [node(int(json.loads(body)["first_id"]) + n, None, ("later", "root"))])

c.stop("ingest0"), c.stop("query0")
put_back(store, lost)
c.start("query0")
paths = [call(query, "GET", f"/v1/trees/t/nodes/{a + acked - n}/path?last=1")[0] for n in (3, 2, 1)]
print("with the lost slot put back, the paths of the last three acknowledged nodes:", paths)
verdict(
    total not in (None, acked) or paths != [200] * 3,
    f"counts gave {total} of {acked} with no error, and the slots behind the gap give {paths[1:]} for good",
)
