"""A small tree is restored, and gets more appends, which are merged. Its manifest is lost within `--replica-lag` of that first merge,
so nothing has been collected: each node is in a slot, and most in a run too. The operator runs `verify --repair`, and then the
`recover` that it names.

Promises F8 and R8: a lost manifest is rebuilt if the logs hold everything, and merged nodes are never given up.
Cause: crates/engine/src/log/partition/rebuild.rs, rebuild_manifest, refuses a partition that has both slots in its folder and a run's
file, without looking whether the slots are whole. crates/engine/src/recover.rs, plan, then ends it at the restore. A tree from
0.7.0 has the same shape.
Expected: every node is there afterwards. At the least the recovery fails, so that the manifest can be put back.
--control does not drop and restore the tree."""

# Open: recover gives up merged nodes of a restored tree

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
c.stop("compact0", signal.SIGTERM)
root = plant(url, "t")
if not IS_CONTROL:
    do(*backup(store, "t"))
    do("drop", "t", "--url", url)
    do(*restore(store, "t", LIVE))
manifest = f"trees/{must(url, 'GET', '/v1/trees/t/incarnation')['incarnation']}/0/manifest"
first, grown = stream(url, "t"), 0


def grow():
    global grown
    append(url, "t", [node(first + grown, root, ("log", os.urandom(20_000).hex()))])
    grown += 1


for _ in range(100):
    grow()
c.start("compact0")
assert wait_for(lambda: grow() or "floor: 0" not in inspect(c, manifest), 150, pause=0), "nothing was merged"
for name in "compact0", "ingest0", "query0":
    c.stop(name, signal.SIGTERM)
call(store, "DELETE", "/rootline/" + manifest)

show("verify", "t", "--repair", *at(store))
code, _ = show("recover", *at(store))
for name in nodes_of(c):
    c.start(name)
kept = code == 0 and must(url, "GET", "/v1/trees/t/counts")["total"]
verdict(
    code == 0 and kept <= grown,
    f"after one lost manifest, recover exits with 0 and keeps {kept} of {grown + 1} nodes, which were all stored",
)
