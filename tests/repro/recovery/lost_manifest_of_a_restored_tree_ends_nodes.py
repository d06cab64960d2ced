"""A tree is restored from a backup that was taken before its first merge, and takes an append. Its manifest is lost before a compact node
has merged it. Every ingest and query node that has read the tree then exits with "has lost a write", and the tree is `corrupt` until `recover`.

Promise: docs/internals/promises.md says that a lost manifest is rebuilt if the logs hold all of the partition, and the changelog that it ends no node.
Cause: crates/engine/ingest/src/compact/visit.rs reads with `prove_for_merge`, which takes the loss for the log's end. With no data file yet,
`Unwritten::confirm` gives the empty manifest, and the merge of the restored slots claims its job in a new one, with version 1 and no epoch.
Right: the compact node rebuilds the manifest, as a query does, or leaves the partition alone.
--control asks the nodes once before the compact node starts, which rebuilds the manifest."""

from rig_recovery import *

c = small_cluster()
store, url, servers = c.url("store0"), c.url("query0"), ("ingest0", "query0")
c.stop("compact0", signal.SIGTERM)
root = plant(url, "t")
do(*backup(store, "t"))
do("drop", "t", "--yes", "--url", url)
do(*restore(store, "t", LIVE))
leaf = stream(url, "t")
append(url, "t", [node(leaf, root, ("log", "later"))])


def count():
    return [call(c.url(name), "GET", "/v1/trees/t/counts")[0] for name in servers]


assert count() == [200, 200]
folder = f"trees/{must(url, 'GET', '/v1/trees/t/incarnation')['incarnation']}/0/"
assert call(store, "DELETE", f"/rootline/{folder}manifest")[0] == 204
if IS_CONTROL:
    assert wait_for(lambda: count() == [200, 200] and objects(store, folder + "manifest"), 30)
c.start("compact0")
assert wait_for(lambda: objects(store, folder + "data/"), 60)

wait_for(lambda: count() and not any(map(c.alive, servers)), 10)
ended = [name for name in servers if not c.alive(name)]
code, _ = show("verify", "t", "--repair", *at(store))
verdict(
    ended or code, f"after one lost manifest {ended} have exited, and `verify --repair` exits with {code}"
)
