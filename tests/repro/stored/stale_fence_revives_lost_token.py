"""A backup dies just before its last write, after an ingest node was restarted. The store is then lost, and the last whole snapshot is
restored. The restored tree is written to and backed up to the same prefix. Later that backup is restored in its turn.

Promises: R10 (a token that covers lost appends is refused for good; in a new store the others hold), X5 (following misses no node).
Cause: the dead backup has left slots of the lost history under the numbers that the restored tree uses again. backup/files.rs `copy_fences`
takes a listed name for the restored tree's fence, and backup/inventory.rs `replaced_files` keeps every fence, also one of the lost history.
So the next snapshot has the wrong fences, by which lsm/continuity.rs `merged_epoch_before` judges tokens.
Expected: the second restored tree judges both tokens as the first does: it takes the early one, and refuses the one that covers lost appends.
--control leaves out the backup that dies.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
store = c.url("store0")
words = lambda verb, prefix: [
    verb,
    "t",
    "--store",
    f"s3://{prefix}",
    "--endpoint",
    store,
    "--backups",
    "s3://rootline/safe",
]
follow = lambda url, since: call(url, "GET", f"/v1/trees/t/events?kinds=log&limit=1000&since={since}")
token = lambda url: json.loads(follow(url, "now")[1])["since"]


def write(url, count):
    first = stream(url, "t")
    for i in range(count):
        append(url, "t", [node(first + i, None, ("log", f"line {i}"))])


def judge(url):
    replies = [follow(url, since) for since in (early, covers_lost)]
    return [
        f"{len(json.loads(body)['nodes'])} nodes" if status == 200 else status for status, body, _ in replies
    ]


ingest = c.url("ingest0")
must(ingest, "PUT", "/v1/trees/t?partitions=1")
write(ingest, 3)
early = token(ingest)
print(run(*words("backup", "rootline")))
c.stop("compact0")
write(ingest, 6)
covers_lost = token(ingest)
c.stop("ingest0")
c.start("ingest0")
write(ingest, 1)
if "--control" not in sys.argv:
    c.faults(hold={"method": "GET", "key_contains": "/snapshot", "skip": 1, "count": 100})
    dying = subprocess.Popen([BIN, *words("backup", "rootline")], env=KEYS)
    assert wait_for(lambda: must(store, "GET", "/_stats")["held"], 20)
    dying.kill()
    c.faults()
c.stop("ingest0"), c.stop("query0")

print(run(*words("restore", "second")))
compact = Node("compact", "s3://second", store)
for life in range(2):
    owner = Node("ingest", "s3://second", store)
    write(owner.url, 12)
    if life == 0:
        owner.process.terminate(), owner.process.wait()
assert wait_for(lambda: must(owner.url, "GET", "/v1/trees/t/status")["partitions"][0]["log_slots"] == 0, 40)
time.sleep(15)
before = judge(owner.url)
print(run(*words("backup", "second")), run(*words("restore", "third")))
after = judge(Node("query", "s3://third", store).url)
print(
    f"the early token and the one that covers lost appends: {before} in the first restored tree, {after} in the second"
)
verdict(after != before, f"tokens that gave {before} give {after} after a backup and a restore")
