"""A stream's name is lost, and its copy is there. `backup` exits with 0 and leaves the name out, so the restored tree gives it another stream.

Promise W10 and R8 (`restore` writes the tree "with its named streams"). The original still gives the right stream, and a resumed import
into the restored tree doubles its nodes, as in row 18.

Cause: backup/files.rs `copy_names` lists only `streams/`, and never the copies in `names/`.

Expected: the same stream, or a backup that fails.
--control loses nothing."""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, store, opening = c.url("ingest0"), c.url("store0"), ("POST", "/v1/trees/t/streams?name=job")
must(ingest, "PUT", "/v1/trees/t?partitions=1")
first = int(must(ingest, *opening)["first_id"])
append(ingest, "t", [node(first, None)])
for key in [key for key in objects(store) if "/streams/" in key and "--control" not in sys.argv]:
    call(store, "DELETE", "/rootline/" + key)
places = ("--endpoint", store, "--backups", "s3://rootline/saved")
if run("backup", "t", "--store", "s3://rootline", *places)[0] != 0:
    verdict(False, "")
assert run("restore", "t", "--store", "s3://rootline/new", *places)[0] == 0
restored = int(must(Node("ingest", "s3://rootline/new", store).url, *opening)["first_id"])
print(f"first {first}; the original gives {must(ingest, *opening)['first_id']}, the restored tree {restored}")
verdict(restored != first, "the backup exits with 0, and the restored tree gives the name another stream")
