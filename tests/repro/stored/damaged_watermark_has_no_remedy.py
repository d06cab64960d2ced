"""One bit of a partition's watermark is flipped. Every node is still stored, but the tree is `corrupt`. `verify --repair` says to restore
the object from a backup, and no backup holds one. Deleting it mends the tree, which nothing says.

Promises: operating.md, Checking stored data and the alert `RootlineDamagedObject`: run `verify --repair`, and restore the objects that it calls damaged.
Cause: a watermark and a record of a log's end may be absent, but not damaged. verify/mod.rs `repair_logs` mends neither, and a backup copies neither.
Expected: the repair mends it, or the backup has it, or the repair says to delete it.
--end damages the record of the log's end. --control deletes the object instead.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url, store = c.url("query0"), c.url("store0")
STORE = ("--store", "s3://rootline", "--endpoint", store)
is_the_record = lambda key: "/watermark" in key
must(url, "PUT", "/v1/trees/t?partitions=1")
append(url, "t", [node(stream(url, "t"), None, ("log", "boot"))])
collect_logs(c)
key = next(key for key in objects(store) if is_the_record(key))
assert run("backup", "t", *STORE, "--backups", "s3://rootline/kept")[0] == 0
is_in_backup = any(is_the_record(key) for key in objects(store, "kept/"))
c.stop("compact0")

sound = call(store, "GET", "/rootline/" + key)[1]
if "--control" in sys.argv:
    call(store, "DELETE", "/rootline/" + key)
else:
    call(store, "PUT", "/rootline/" + key, sound[:-6] + bytes([sound[-6] ^ 1]) + sound[-5:])
said = run("verify", "t", "--repair", *STORE)[1]
status = call(Node("query", "s3://rootline", store).url, "GET", "/v1/trees/t")[0]
print(said)
verdict(
    status != 200 and not is_in_backup and "delete" not in said.lower(),
    f"the tree answers with {status} after the repair, and the backup lacks the object that is to be restored",
)
