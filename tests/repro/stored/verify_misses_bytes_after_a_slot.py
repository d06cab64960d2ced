"""A slot has gained a byte at its end. Every backup exits with 1 and points to `verify`, which says sound, also with --repair.

Promise: `verify` names each damaged object (R1).

Cause: `verify_file` in verify/mod.rs reads only the frames that a file's index lists. A backup's `if_sound` also compares their sum with the file's length.

Expected: `verify` names the slot, or the backup succeeds.
--control leaves the slot alone."""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
store, url = c.url("store0"), c.url("ingest0")
WHERE = ("t", "--store", "s3://rootline", "--endpoint", store)
c.stop("compact0")
must(url, "PUT", "/v1/trees/t?partitions=1")
append(url, "t", [node(stream(url, "t"), None, ("log", "saved"))])
c.stop("ingest0")
for key in [] if "--control" in sys.argv else copies_of(stored_slots(store)[-1]):
    put_back(store, {key: call(store, "GET", "/rootline/" + key)[1] + b"\n"})
backup, verify = run("backup", *WHERE, "--backups", "s3://backups"), run("verify", *WHERE, "--repair")
print(*backup, *verify, sep="\n")
verdict(backup[0] != 0 and verify[0] == 0, "no backup can be made of a tree that `verify` calls sound")
