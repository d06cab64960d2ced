"""A tree of 0.4.0 has a writer in each of its 20 partitions, on a store that takes one write a second to a name, as Google's and R2 do. The cluster
is upgraded as the changelog says. Appends then resume in one partition every 1.1 s, so the last waits over 20 s. There is no fault.
After a restart of 0.4.0 all resume within a second.

Promises F3 (partitions move within 3 s) and F12; neither the changelog nor docs/operating/stores.md names this pause.

Cause: each takeover (ingest/owner.rs, take_over) waits for catalog/used_names.rs, note_name. All find the tree's note absent, and offer it through
store/slots.rs, offer_record. That waits for a turn at the name without a deadline, and then writes without reading again. So each uses up a turn for
a write that must fail.

Expected: all partitions take appends within a few seconds.
PREVIOUS_ROOTLINE names a build of 0.4.0. --control makes the tree with this release, so that it is only a restart."""

# Needs: PREVIOUS_ROOTLINE
import rig
from rig import *

NEW, PARTITIONS = rig.BIN, 20
if "--control" not in sys.argv:
    rig.BIN = os.environ["PREVIOUS_ROOTLINE"]
c = Cluster(*SMALL, "--store-profile", "one-write-a-second", "--memory", "512MiB")
url = c.url("ingest0")
must(url, "PUT", f"/v1/trees/t?partitions={PARTITIONS}")
with ThreadPoolExecutor(PARTITIONS) as pool:
    firsts = list(pool.map(lambda _: stream(url, "t"), range(PARTITIONS)))
for name in ("query0", "ingest0", "compact0"):
    c.stop(name, signal.SIGTERM)
    c.procs[name]["command"][0] = NEW
    if name == "query0":
        c.start(name)
c.start("compact0", wait=False)
c.start("ingest0")
together = threading.Barrier(PARTITIONS)


def resume(first):
    together.wait()
    began = time.time()
    append(url, "t", [node(first, None, ("log", "step"))])
    return time.time() - began


with ThreadPoolExecutor(PARTITIONS) as pool:
    waits = sorted(pool.map(resume, firsts))
print("seconds:", *(f"{wait:.0f}" for wait in waits))
spread = waits[-1] - waits[0]
verdict(spread > 10, f"the last of {PARTITIONS} partitions took an append {spread:.0f} s after the first")
