"""One bit of the stored roster is flipped. The nodes stay ready and never write it again. When an ingest node then dies, nobody takes its
partitions, and no node can start. `verify --repair` says to restore the roster from a backup, which has none. Deleting it mends all.

Promises: F3 (deploying.md: the others take over, "usually within 3 s"), and promises.md, where a roster that is lost "is written again".
Cause: cluster/roster.rs `supersede_roster` must decode the roster that it replaces, so only a missing one is written again.
Expected: the dead node's partitions take appends again.
--control deletes the roster instead.
"""

# Open: A damaged roster is never written again, so nobody takes over from a dead node and no node can start.

from rig_store import *

c = Cluster("--ingest", "2", "--query", "1", "--compact", "1", *INSTANT, "--memory", "512MiB")
url, store, ROSTER = c.url("query0"), c.url("store0"), "/rootline/members/roster"
must(url, "PUT", "/v1/trees/t")
streams = [stream(url, "t") for _ in range(16)]

if "--control" in sys.argv:
    call(store, "DELETE", ROSTER)
else:
    # A write that had read the sound one fails its condition.
    sound = call(store, "GET", ROSTER)[1]
    assert call(store, "PUT", ROSTER, sound[:-6] + bytes([sound[-6] ^ 1]) + sound[-5:])[0] == 200
time.sleep(5)
c.stop("ingest0")


def is_saved(first):
    return call(url, "POST", "/v1/trees/t/nodes", {"nodes": [node(first, None)]}, timeout=8)[0] == 200


pool = ThreadPoolExecutor(16)
has_recovered = wait_for(lambda: all(list(pool.map(is_saved, streams))), 25)
print("healthz:", {name: call(c.url(name), "GET", "/healthz")[0] for name in ("ingest1", "query0")})
print(run("verify", "t", "--repair", "--store", "s3://rootline", "--endpoint", store))
verdict(not has_recovered, "25 s after an ingest node died, its streams still take no appends")
