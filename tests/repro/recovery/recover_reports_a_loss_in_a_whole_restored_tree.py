"""A tree is restored from a backup that was taken before its first merge, and loses its manifest. All its slots are there.
`verify --repair` does not rebuild it, and `recover` says that it "gave up the appends" and records a recovery, although every node stays.

Promise: docs/operating/recovery.md says that `--repair` rebuilds the manifest of a young partition, and the changelog that `recover` gives up
nothing for a lost manifest and counts truly.
Cause: crates/engine/storage/src/partition, `manifest_by_receipts`, needs a receipt, and a restored log has only plain fences. `plan` then
takes the log's end for a gap, although `ends/0` and the descriptor's `restores` say that it ends there.
Right: `--repair` writes the manifest again, and no loss is reported.
--control opens a stream first, which writes a receipt."""

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
c.stop("compact0", signal.SIGTERM)
plant(url, "t", ("crash", "boom"))
do(*backup(store, "t"))
do("drop", "t", "--yes", "--url", url)
do(*restore(store, "t", LIVE))
if IS_CONTROL:
    stream(url, "t")
incarnation = must(url, "GET", "/v1/trees/t/incarnation")["incarnation"]
for name in ("ingest0", "query0"):
    c.stop(name, signal.SIGTERM)
assert call(store, "DELETE", f"/rootline/trees/{incarnation}/0/manifest")[0] == 204

show("verify", "t", "--repair", *at(store))
said = do("recover", *at(store))
assert "sound: 2 nodes" in do("verify", "t", *at(store))
verdict("gave up" in said, "`recover` reports lost appends in a tree that has all its nodes")
