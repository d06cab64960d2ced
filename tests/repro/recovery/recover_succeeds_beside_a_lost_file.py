"""A run's file is lost, so the tree's paths give `corrupt`. The operator runs `rootline recover`.

Promise R9, and docs/recovery.md: "It exits with 1 if other damage remains."
Cause: crates/engine/src/recover.rs, finish, checks only the ties and the receipts, and not that the manifests' files are there.
Expected: it exits with 1, unless the tree serves again.
--control loses nothing."""

# Open: recover succeeds beside a lost file

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
root = plant(url, "t", ("crash", "kept"), ("log", "removed"))
do("close", "t", "--url", url)
prune(url, "t")  # This is the fastest way to a run.
folder = f"trees/{must(url, 'GET', '/v1/trees/t/incarnation')['incarnation']}/0/data/"
file = min(objects(store, folder))
if not IS_CONTROL:
    call(store, "DELETE", "/rootline/" + file)
code, said = show("recover", *at(store))
restart(c, nodes_of(c))
status = path_status(url, "t", root + 1)
verdict(
    code == 0 and status != 200,
    f"recover exits with 0 and says {said!r}, but a path gives {status} `corrupt`",
)
