"""One data file is damaged for good, and the levels have gone on without it. Then the compact node, which has two cores, restarts.

The levels of the whole tree stand still for another five minutes, and so after every restart. In 0.5.0 they go on.

Promise: what a job cannot read, it puts off, and all other work goes on.
Cause: store/suspects.rs keeps the patience in memory, so each try of what is put off fails for five minutes.
Expected: the levels gain nodes from the 30th to the 90th second after the restart. This light tree gets one window a minute,
and no merge. The story `merges_go_on_after_a_restart_beside_damage_that_stays` demands those in the same minute.
--control damages no file. CORES sets the compact node's cores."""

# By hand: it waits out the builders' patience of five minutes.

from rig_arrow import NONE, ids, put, signed
from rig_store import *

LINEAGES, STEPS = 16, 400
c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, store, damaged = c.url("ingest0"), c.url("store0"), []
c.stop("compact0", signal.SIGTERM)
must(ingest, "PUT", "/v1/trees/t?partitions=1")
tiers = lambda: must(ingest, "GET", "/v1/trees/t/status")["levels"][:-1]
size = lambda: sum(tier["bytes"] for tier in tiers())
armed_at = time.time() + (float("inf") if "--control" in sys.argv else 10)


def damage(method, path, headers):
    is_read = method == "GET" and "/0/data/" in path and headers.get("range") != "bytes=0-0"
    if is_read and not damaged and time.time() > armed_at:
        damaged.append(path)
        call(store, "PUT", path, bytes(len(call(store, "GET", path)[1])))


def start():
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cores)[-int(os.environ.get("CORES", "2")) :])
    compact = Node("compact", "s3://rootline", proxy.url)
    os.sched_setaffinity(0, cores)
    return compact.process


def write():
    first, tips = stream(ingest, "t"), [NONE] * LINEAGES
    while True:
        parents = ids(first - 1, LINEAGES * STEPS).copy()
        parents[::STEPS] = tips
        put(ingest, "t", first, parents)
        tips = [signed(first + (n + 1) * STEPS - 1) for n in range(LINEAGES)]
        first += LINEAGES * STEPS
        time.sleep(1)


proxy = Proxy(store, damage)
compact = start()
threading.Thread(target=write, daemon=True).start()
assert wait_for(lambda: tiers()[0]["spans"] > 1, 420)
time.sleep(20)
compact.terminate()
compact.wait()
start()
time.sleep(30)
before = size()
time.sleep(60)
after = size()
print(before, after)
verdict(after <= before, f"in a minute of appends the levels went from {before} to {after} bytes")
