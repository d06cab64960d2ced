"""One bit flips at the start of one data file in the backup. Compaction then replaces that file in the tree, so no later snapshot needs it.
From then on every backup exits with 75, "something deletes the backup's files as they are copied", and names no object. The snapshot that
stays is the one with the damaged file, so there is no backup that can be restored, though the tree is sound.

Promises: R5 (a backup copies again what it has lost), R7 (75 means that 64 snapshots lost a file to compaction; trying again helps).
Cause: backup/inventory.rs `replaced_files` asks jobs/orphans.rs `orphans_among`, which keeps a file whose label cannot be read ("doubt
deletes nothing"). It is then counted among the data files, the count is one too high, and that is taken for a lost file, in both passes.
Expected: the next backup succeeds, and can be restored.
--control flips the file's last bit, and not its first.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url, store = c.url("ingest0"), c.url("store0")
copy = lambda verb, bucket: run(
    verb, "t", "--store", f"s3://{bucket}", "--endpoint", store, "--backups", "s3://rootline/kept"
)
must(url, "PUT", "/v1/trees/t")
ids = iter(range(stream(url, "t"), 1 << 64))


def grow():
    # A lighter log would wait up to a minute for its merge.
    append(url, "t", [node(next(ids), None, ("log", os.urandom(3000).hex())) for _ in range(1500)])
    assert wait_for(
        lambda: not any(part["log_slots"] for part in must(url, "GET", "/v1/trees/t/status")["partitions"]),
        60,
    )


grow()
print(copy("backup", "rootline"))
key = min(key for key in objects(store, "kept/") if "/data/" in key)
data = bytearray(call(store, "GET", "/rootline/" + key)[1])
data[-1 if "--control" in sys.argv else 0] ^= 1
call(store, "PUT", "/rootline/" + key, bytes(data))
for _ in range(9):
    grow()
assert wait_for(lambda: not objects(store, key.removeprefix("kept/backups/t/")), 60), (
    "compaction has not replaced the file"
)
results = [copy("backup", "rootline") for _ in range(3)] + [copy("restore", "new")]
print(*results, c.verify("t"), sep="\n")
verdict(
    any(code for code, _ in results),
    "a damaged file that no snapshot needs stops every backup, and the last one cannot be restored",
)
