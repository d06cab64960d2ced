"""A writer appends for a few seconds and stops. Its log is merged, but a minute later no slot has been collected.

Only storage is at stake: the slots go when the log's epochs end, minutes later.

Cause: compact/logs.rs `pass` reads no manifest for a log that has not grown since the pass before. If that one came between the last append
and its merge, the collector never learns of the merge.

Expected: some slot is collected within 60 s.
--control appends one more node after the merge."""

from rig_store import *

c = Cluster(*SMALL, "--store-profile", "one-write-a-second", "--memory", "512MiB")
ingest = c.url("ingest0")
must(ingest, "PUT", "/v1/trees/t?partitions=1")
time.sleep(5)  # so that the compact node has looked at the new tree, and merges nothing early
new, parent = stream(ingest, "t"), None
end = time.time() + 7.5  # shortly before the collector's first pass
while time.time() < end:
    append(ingest, "t", [node(new, parent, ("log", "x"))])
    new, parent = new + 1, new
assert wait_for(lambda: must(ingest, "GET", "/v1/trees/t")["merge_lag_s"] == 0, 180)
if "--control" in sys.argv:
    append(ingest, "t", [node(new, parent, ("log", "x"))])
is_collected = wait_for(lambda: metric(c, "ingest0", "rootline_collected_objects_total"), 60)
verdict(not is_collected, "no slot was collected within 60 s of the merge")
