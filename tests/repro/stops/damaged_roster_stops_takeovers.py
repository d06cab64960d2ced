"""One bit of the stored roster is flipped. The nodes stay ready and never write it again. No node can start, and once the coordinator
has died, nobody takes a dead ingest node's partitions.
`verify --repair` says to restore the roster from a backup, which has none. Deleting it mends all.

Promises: F3 (deploying.md: the others take over, "usually within 3 s"), and promises.md, where a roster that is lost "is written again".
Cause: cluster/roster.rs `supersede_roster` must decode the roster that it replaces, so only a missing one is written again.
Expected: the dead node's partitions take appends again.
--control deletes the roster instead.
"""

from rig_store import *

c = Cluster("--ingest", "2", "--query", "1", "--compact", "1", *INSTANT, "--memory", "512MiB")
url, store, ROSTER = c.url("query0"), c.url("store0"), "/rootline/members/roster"
must(url, "PUT", "/v1/trees/t")


def owners():
    return {partition["owner"] for partition in must(url, "GET", "/v1/trees/t/status")["partitions"]}


assert wait_for(lambda: len(owners()) == 2, 30)
streams = [stream(url, "t") for _ in range(16)]

if "--control" in sys.argv:
    call(store, "DELETE", ROSTER)
else:
    # A write that had read the sound one fails its condition.
    sound = call(store, "GET", ROSTER)[1]
    assert call(store, "PUT", ROSTER, sound[:-6] + bytes([sound[-6] ^ 1]) + sound[-5:])[0] == 200
time.sleep(5)
coordinator = re.findall('the coordinator changed url="(.*?)"', open(f"{c.dir}/logs/query-0.log").read())[-1]
alive = next(name for name in c.names("ingest") if c.url(name) != coordinator)
for name in c.procs:
    if c.url(name) == coordinator or (name.startswith("ingest") and name != alive):
        c.stop(name)
url = c.url(alive)


def is_saved(first):
    return call(url, "POST", "/v1/trees/t/nodes", {"nodes": [node(first, None)]}, timeout=8)[0] == 200


pool = ThreadPoolExecutor(16)
has_recovered = wait_for(lambda: all(list(pool.map(is_saved, streams))), 25)
print("healthz:", call(url, "GET", "/healthz")[0])
print(run("verify", "t", "--repair", "--store", "s3://rootline", "--endpoint", store))
verdict(
    not has_recovered,
    "25 s after the coordinator and an ingest node died, that node's streams still take no appends",
)
