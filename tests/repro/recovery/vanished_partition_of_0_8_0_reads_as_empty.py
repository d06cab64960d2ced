"""0.8.0 has written and closed a tree, and the cluster is upgraded. The folder of its partition is then lost.
The tree answers with no nodes, and `verify` calls it sound.

Promise: the changelog says that a partition whose objects have all vanished is `corrupt`, and not empty.
Cause: only a first commit, a pruning or a restore notes a partition in `Descriptor::written` and `ends/P`. Neither the upgrade nor
`verify --repair` adds them to an older tree, and a closed one never has another commit.
Right: the first visit of a compact node, or `--repair`, writes those records. Or the changelog excepts older trees.
--control has this release write the tree."""

# Needs: RELEASE_0_8_0

from rig_recovery import *

c = small_cluster() if IS_CONTROL else old_cluster("RELEASE_0_8_0")
store, url = c.url("store0"), c.url("query0")
plant(url, "t", *[("log", "kept")] * 99)
must(url, "POST", "/v1/trees/t/close")
collect_logs(c)
for name in nodes_of(c):
    c.procs[name]["command"][0] = BIN
restart(c, nodes_of(c))
assert "sound: 100 nodes" in do("verify", "t", "--repair", *at(store))
time.sleep(5)

for name in nodes_of(c):
    c.stop(name, signal.SIGTERM)
for key in objects(store, "trees/"):
    if re.match(r"trees/\w+/0/", key):
        assert call(store, "DELETE", "/rootline/" + key)[0] == 204
for name in nodes_of(c):
    c.start(name)
reply = final(url, "GET", "/v1/trees/t/counts")
code, _ = show("verify", "t", *at(store))
verdict(
    not is_corrupt(reply) or not code, f"the tree answers {reply[1][:40]}, and `verify` exits with {code}"
)
