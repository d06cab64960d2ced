"""A tree has grown from 8 to 12 partitions between two backups. The newer backup has a damaged file, so its restore fails, and the
operator restores the older one into the same place. That works and verifies. Later the tree grows again, as it does by itself under load.

Promises: R8 (a restore appears whole or not at all, and can be run again), W1 and W20 (partitions can be added), B7 (no false `corrupt`).
Cause: backup/restore.rs `was_used` looks only at the partitions of its own snapshot, so the second restore takes the incarnation in whose
partitions 8 to 11 the first has left fences and data files. lsm/lost_manifest.rs takes data files without a manifest for a lost manifest.
Expected: the grown tree answers and is sound.
--control leaves out the restore that fails.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, store = c.url("ingest0"), c.url("store0")
copy = lambda verb, prefix, backups: run(
    verb, "t", "--store", f"s3://{prefix}", "--endpoint", store, "--backups", f"s3://rootline/{backups}"
)


def write_everywhere(partitions):
    must(ingest, "PUT", f"/v1/trees/t?partitions={partitions}")
    status = lambda: must(ingest, "GET", "/v1/trees/t/status")["partitions"]
    while not all(partition["nodes"] for partition in status()):
        append(ingest, "t", [node(stream(ingest, "t"), None, ("log", "run"))])
    assert wait_for(lambda: not any(partition["log_slots"] for partition in status()), 60)


write_everywhere(8)
print(copy("backup", "rootline", "older"))
write_everywhere(12)
print(copy("backup", "rootline", "newer"))
key = min(key for key in objects(store, "newer/") if "/0/data/" in key)
data = bytearray(call(store, "GET", "/rootline/" + key)[1])
data[-1] ^= 1
call(store, "PUT", "/rootline/" + key, bytes(data))

if "--control" not in sys.argv:
    print(copy("restore", "new", "newer"))
print(copy("restore", "new", "older"), run("verify", "t", "--store", "s3://new", "--endpoint", store))
url = Node("ingest", "s3://new", store).url
call(url, "PUT", "/v1/trees/t?partitions=12")
answers = [call(url, "GET", "/v1/trees/t" + path)[:2] for path in ("", "/counts", "/events")]
verified = run("verify", "t", "--store", "s3://new", "--endpoint", store)
print(*(answer for answer in answers if answer[0] != 200), verified, sep="\n")
verdict(
    verified[0] != 0 or any(status != 200 for status, _ in answers),
    "a tree that was restored and verified turns corrupt when it grows",
)
