"""The bucket of a backup loses one object: a stream's name. `restore` exits with 0 and `verify` says sound, where any other lost file stops the restore.
The name then gives a new stream, so a job that is run again saves its nodes a second time.

Promises: R8 (a restore keeps named streams, and the tree appears whole or not at all), W10.
Cause: backup/copier.rs, copy_names, restores whatever names a listing shows. A backup holds no copies of them, and its record does not count them.
Expected: the nodes once, or a restore that fails and names the object.
--control loses nothing.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url, store = c.url("query0"), c.url("store0")
STORE, BACKUPS = ("--store", "s3://rootline", "--endpoint", store), ("--backups", "s3://rootline/kept")


def job():
    first = int(must(url, "POST", "/v1/trees/t/streams?name=job")["first_id"])
    append(url, "t", [node(first + n, None, ("crash", str(n))) for n in range(10)])
    return must(url, "GET", "/v1/trees/t/counts")["total"]


must(url, "PUT", "/v1/trees/t")
assert job() == 10
assert run("backup", "t", *STORE, *BACKUPS)[0] == 0
(name,) = [key for key in objects(store, "kept/") if "/streams/" in key]
if "--control" not in sys.argv:
    assert call(store, "DELETE", "/rootline/" + name)[0] == 204
must(url, "DELETE", "/v1/trees/t")

code, said = run("restore", "t", *STORE, *BACKUPS)
print(code, said, run("verify", "t", *STORE))
crashes = job() if code == 0 else None
verdict(code == 0 and crashes != 10, f"the job has 10 crashes, and the restored tree {crashes}")
