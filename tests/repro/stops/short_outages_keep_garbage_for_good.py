"""A tree takes appends, and the store is out for 9 s now and then, more often than once in `--replica-lag`. No node restarts.

Promise L5 and docs/operating/deploying.md: garbage stays for the lag, "counted anew when its compact node restarts or its partition moves".

Cause: jobs/garbage.rs keeps the times of its sightings in the visit, and compact/visit.rs ends an idle visit at any failed turn.
So one failed request in each 15 minutes keeps all of a partition's garbage. The lag is 25 s here, to be quick.

Expected: the first merged slot is deleted.
--control leaves the outages out."""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
for name in "ingest0", "compact0":
    c.stop(name, signal.SIGTERM)
    c.procs[name]["env"]["ROOTLINE_REPLICA_LAG"] = "25"
    c.start(name)
ingest, store = c.url("ingest0"), c.url("store0")
must(ingest, "PUT", "/v1/trees/t?partitions=1")
a = stream(ingest, "t")
append(ingest, "t", [node(a, None, ("log", "root"))])
slot = stored_slots(store)[-1]


def write():
    for n in range(1, 1000):
        append(ingest, "t", [node(a + n, a + n - 1, ("log", "text"))])
        time.sleep(0.3)


threading.Thread(target=write, daemon=True).start()
for _ in range(2):
    time.sleep(10)
    c.faults(outage="--control" not in sys.argv)
    time.sleep(10)
    c.faults()
is_gone = wait_for(lambda: slot not in objects(store), 25)
print(f"merges: {metric(c, 'compact0', 'rootline_merges_total'):.0f}; {slot} is gone: {is_gone}")
verdict(not is_gone, "a slot that was merged twice the lag ago is still there")
