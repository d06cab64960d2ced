"""After a policy has pruned a tree, the usual backup destroys the only full copy, and exits with 0.

Promises B1 and R3. It takes no fault, and nobody is asked: the policy acts by itself, and so does a nightly
`backup --all`. A backup refuses to replace its snapshot by a tree that was created again or has gone back, and keeps
the snapshot of a dropped one. Only a pruning makes it give nodes up. docs/retention.md mentions that (N22).

Cause: `check_history` in crates/engine/src/backup/save.rs lets a tree with more prunings replace the snapshot, and
`Staged::commit` then deletes the earlier folder.

Right result: the same command that has run every night leaves the full copy. Either it is refused, and a restore gives
every node, or the backup keeps all the files of the full copy beside the pruned one. A warning is not enough.
With --control the tree has no policy.
"""

# Open: nightly backup loses the unpruned copy

from rig_retention import *

c = small_cluster()
url, store = c.url("query0"), c.url("store0")
triaged_campaign(url, "t", passes=2000)
nodes = described(url)["nodes"]
places = ("--endpoint", store, "--backups", "s3://rootline/nightly")
nightly = ("backup", "--all", "--store", "s3://rootline", *places)
data_files = lambda prefix: {key: size for key, size in objects(store, prefix).items() if "/data/" in key}
contents = lambda: {call(store, "GET", "/rootline/" + key)[1] for key in data_files("nightly/")}

do("close", "t", "--url", url)
assert wait_for(lambda: data_files("trees/") and not described(url)["merge_lag_s"], 90)
print(do(*nightly))
full_copy = contents()
assert full_copy
if not CONTROL:
    do("retain", "t", "--after", "1s", "--keep", "crash", "--url", url)
    assert wait_for(lambda: described(url)["state"] == "pruned", 90)
code, said = run(*nightly)
print(f"the next backup exits with {code}: {said}")

do("restore", "t", "--store", "s3://rootline/restored", *places)
restored = described(Node("query", "s3://rootline/restored", store).url)["nodes"]
deleted = full_copy - contents()
verdict(
    restored < nodes and (code or deleted),
    f"the backup exited with {code} and deleted {len(deleted)} of the full copy's {len(full_copy)} data files;"
    f" a restore gives {restored} of {nodes} nodes",
)
