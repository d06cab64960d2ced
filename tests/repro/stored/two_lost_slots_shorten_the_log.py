"""When two neighbouring slots are lost from the middle of a log, counts, searches and exports silently leave out all that follows, for up to 10 s.

Promise R13: "a hole in a log gives `corrupt`, never a shorter log"; X1 and W3: each question sees every acknowledged append, and is exact or an
error. Six slots of a live node's quiet log follow the gap, so none of the cases under "What is not promised" applies.

Cause: lsm/holes.rs, Holes::Watched. A reader lists the log only every 10 s, and between listings probes just one slot past the end.

Expected: the whole count, or an error.
--control deletes only one slot, which gives `corrupt`."""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, query, store = c.url("ingest0"), c.url("query0"), c.url("store0")
c.stop("compact0")  # so that the slots are still the only copy
must(ingest, "PUT", "/v1/trees/t?partitions=1")
a = stream(ingest, "t")
append(ingest, "t", [node(a, None, ("log", "root"))])
time.sleep(2.5)
must(query, "GET", "/v1/trees/t/counts")
for n in range(1, 9):
    append(ingest, "t", [node(a + n, a + n - 1, ("crash", "step"))])
slots = stored_slots(store)
lose(store, *slots[-8 : -7 if "--control" in sys.argv else -6])

began, short = time.time(), 0
while time.time() < began + 13:
    status, body, _ = call(query, "GET", "/v1/trees/t/counts")
    if status == 200 and json.loads(body)["total"] != 9:
        short, total = time.time() - began, json.loads(body)["total"]
    time.sleep(0.2)
print("in the end:", status, body[:170].decode())
verdict(short, short and f"for {short:.1f} s, counts gave {total} of 9 acknowledged events, with no error")
