"""One bit flips in a backup's `snapshot` object. The tree is sound, yet every later backup to that prefix exits with 1 and points to `rootline verify`,
which finds nothing. The prefix cannot be restored meanwhile. Deleting the object mends it, which no page says.

Promise: R5. deploying.md: each run "copies again what is lost or damaged there".
Cause: backup/save.rs, stage, fails at Image::load, also for a record that fails its checksum and so is of no newer format.
Expected: a backup that can be restored, or an error that gives the way out, if the record must stay for the sake of R6.
--control deletes the object instead.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url, store, RECORD = c.url("query0"), c.url("store0"), "/kept/backups/t/snapshot"
BACKUP = ("backup", "t", "--store", "s3://rootline", "--endpoint", store, "--backups", "s3://kept")
must(url, "PUT", "/v1/trees/t")
append(url, "t", [node(stream(url, "t"), None, ("log", "saved"))])
assert run(*BACKUP)[0] == 0

status, record, _ = call(store, "GET", RECORD)
assert status == 200
if "--control" in sys.argv:
    assert call(store, "DELETE", RECORD)[0] == 204
else:
    assert call(store, "PUT", RECORD, record[:-1] + bytes([record[-1] ^ 1]))[0] == 200

code, said = run(*BACKUP)
print(said, c.verify("t"), sep="\n")
verdict(
    code != 0 and not re.search("delete|another prefix", said),
    f"the backup of a sound tree exits with {code}",
)
