"""A dropped tree has backups under two prefixes. A restore of the newer one is slow, or paused. The operator restores the older one
meanwhile, which works, and writers go on. Then the first restore gets on.

Promises: B1 (acknowledged nodes survive), R8 (a restore needs a free name, appears whole or not at all, and may run again or beside a
live cluster), and backup/restore.rs's own "It deletes nothing".
Cause: backup/restore.rs `restore` looks at the name and picks the incarnation once, at its start, and both restores come to the same one.
backup/files.rs `transfer` then uploads log slots unconditionally, over the live tree's acknowledged commits. `publish` takes the other's
descriptor for its own, since the id is the same, so the late restore also reports success, with a count of nodes that the tree lacks.
Expected: the late restore fails, and the live tree keeps every acknowledged append.
--control kills the first restore before the second begins.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, query, store = c.url("ingest0"), c.url("query0"), c.url("store0")
where = ["t", "--store", "s3://rootline", "--endpoint", store]


def write(count):
    first = stream(ingest, "t")
    for i in range(count):
        append(ingest, "t", [node(first + i, first + i - 1 if i else None, ("log", f"line {i}"))])
    return range(first, first + count)


must(ingest, "PUT", "/v1/trees/t?partitions=1")
write(5)
print(run("backup", *where, "--backups", "s3://rootline/older"))
write(10)
print(run("backup", *where, "--backups", "s3://rootline/newer"))
print(run("drop", "t", "--yes", "--url", ingest))

has_begun = threading.Event()
proxy = Proxy(
    store,
    lambda method, path, _: (
        (has_begun.set(), time.sleep(0.5))[1] if "/trees/" in urllib.parse.unquote(path) else None
    ),
)
slow = subprocess.Popen(
    [BIN, "restore", *where, "--backups", "s3://rootline/newer", "--backups-endpoint", proxy.url],
    env=KEYS,
    stdout=subprocess.PIPE,
    stderr=subprocess.STDOUT,
    text=True,
)
atexit.register(slow.kill)
has_begun.wait(20)
slow.send_signal(signal.SIGKILL if "--control" in sys.argv else signal.SIGSTOP)
restored = run("restore", *where, "--backups", "s3://rootline/older")
print("the second restore:", restored)
acknowledged = write(10) if restored[0] == 0 else []
slow.send_signal(signal.SIGCONT)
print("the first restore: ", slow.wait(), slow.stdout.read().strip())

time.sleep(15)
print("nodes that have ended:", [name for name in c.procs if not c.alive(name)])
for name in ("ingest0", "query0", "compact0"):
    c.stop(name)
    c.start(name)
answers = [call(query, "GET", f"/v1/trees/t/nodes/{id}/path") for id in acknowledged]
lost = [answer[1] for answer in answers if answer[0] != 200]
print("verify:", c.verify("t"), *lost[:1])
verdict(
    lost or slow.returncode == restored[0] == 0,
    f"both restores report success, and {len(lost)} of {len(acknowledged)} acknowledged appends cannot be read",
)
