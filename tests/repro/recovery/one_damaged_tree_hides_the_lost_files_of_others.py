"""One tree has lost a manifest, and another a file. `recover` says of the second that its logs have no gap, and ends with
"1 of 2 trees were not recovered". But both are `corrupt`.

Promise, docs/operating/recovery.md: the command "then reads every merged file".
Cause: crates/server/src/recover.rs returns before `check_files` once the first step has failed for any tree.
Right: it names the lost file. The control loses only the file.
"""

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
for tree, part in [("a", "manifest"), ("b", "data/")][IS_CONTROL:]:
    plant(url, tree, ("crash", "kept"), ("log", "removed"))
    do("close", tree, "--url", url)
    prune(url, tree)
    folder = f"trees/{must(url, 'GET', f'/v1/trees/{tree}/incarnation')['incarnation']}/0/"
    lost = min(objects(store, folder + part))
    assert call(store, "DELETE", "/rootline/" + lost)[0] == 204
_, said = run("recover", *at(store))
print(said)
verdict(lost not in said, "recover passes over the lost file of b")
