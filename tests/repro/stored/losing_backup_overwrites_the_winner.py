"""A tree is restored into a second cluster, as in a drill or a move, and both clusters take appends. Their scheduled backups have the same
--backups and overlap. Each may go on from the snapshot, so both begin. One exits with 0. The other then overwrites its log files, and exits
with 75. The backup cannot be restored any more, the snapshot before is gone, and further backups exit with 0 without mending it.

Promises: R5 (the last snapshot stays whole, however a backup ends), R6 (another history's backup leaves what is there as it is), R4.
Cause: backup/files.rs `transfer` uploads without a condition, under names that both histories use. backup/save.rs checks the history only
at the start, and the record's version only after all uploads. Later runs take a slot that the record names for copied.
Expected: the backup that exited with 0 can be restored.
--control runs the two backups one after the other.
"""

from rig_store import *

c = Cluster("--ingest", "1", "--query", "1", "--compact", "0", *INSTANT, "--memory", "512MiB")
original, store = c.url("ingest0"), c.url("store0")
copy = lambda verb, bucket, endpoint=store: run(
    verb,
    "t",
    "--store",
    f"s3://{bucket}",
    "--endpoint",
    store,
    "--backups",
    "s3://backups",
    "--backups-endpoint",
    endpoint,
)


def write(url):
    for _ in range(3):
        append(url, "t", [node(stream(url, "t"), None, ("log", url))])


must(original, "PUT", "/v1/trees/t?partitions=1")
write(original)
print(copy("backup", "rootline"), copy("restore", "drill"))
write(original)
write(Node("ingest", "s3://drill", store).url)
uploading, first_has_ended = threading.Event(), threading.Event()


def slow(method, path, _):
    if is_folder_slot_write(method, path):
        uploading.set()
        first_has_ended.wait(5)


if "--control" not in sys.argv:
    second = ThreadPoolExecutor().submit(copy, "backup", "drill", Proxy(store, slow).url)
    assert uploading.wait(30)
first = copy("backup", "rootline")
first_has_ended.set()
print(first, copy("backup", "drill") if "--control" in sys.argv else second.result(), sep="\n")
assert first[0] == 0
print("again:", copy("backup", "rootline"))
restored = copy("restore", "new")
print(restored)
verdict(
    restored[0] != 0,
    "a backup that lost the race has destroyed the one that won, which goes on exiting with 0",
)
