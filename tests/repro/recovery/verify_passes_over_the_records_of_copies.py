"""The store loses the file of a tree's records of copies. The operator runs `rootline verify --repair` on each listed tree.

Promise R6: `verify` reads the whole tree, names each damaged object, and exits with 1 if any is left.
Cause: the records are a tree that is not listed. A drop, a backup and a restore take it along with its target, but
crates/server/src/verify.rs does not. By the code, nor does `recover TREE`.
Expected: `verify` exits with 1, or the tree can be copied into and backed up again.
--control loses nothing."""

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
root = plant(url, "from", ("crash", "a"), ("crash", "b"))
do("copy-paths", "from", "to", root + 1, "--url", url)
folder = "trees/" + must(url, "GET", "/v1/trees/to--rootline-copies/incarnation")["incarnation"]
collect_logs(c)
files = list(objects(store, folder + "/0/data/"))
assert files
for name in nodes_of(c):
    c.stop(name, signal.SIGTERM)
if not IS_CONTROL:
    call(store, "DELETE", "/rootline/" + files[0])
for name in nodes_of(c):
    c.start(name)
codes = [show("verify", tree, "--repair", *at(store))[0] for tree in must(url, "GET", "/v1/trees")["trees"]]
if any(codes):
    verdict(IS_CONTROL, "a sound tree is called damaged")
copied, _ = show("copy-paths", "from", "to", root + 2, "--url", url)
saved, _ = show(*backup(store, "to"))
verdict(
    copied or saved,
    f"every listed tree is called sound, but a copy into one exits with {copied}, and its backup with {saved}",
)
