"""An idle tree is backed up to a bucket behind a slow link. All uploads begin together, share the link, and are given up together after 28 s,
although each was moving and would have passed alone. The command exits with 75, "the object store does not answer", and has saved no byte.
So does every later run. With --restore the slow link is the one to the store that a restore writes to.

Promises: R4, R5 ("the next run keeps what was copied"), R8. deploying.md asks only that a backup copy faster than the tree is written.
Cause: backup/files.rs has 32 copies in flight, and store/traffic/link.rs lets 256 MiB start before it has seen the link. A failure does not narrow that.
store/traffic/mod.rs lets a read or a large commit go on while its bytes move, but gives these writes four deadlines. So a tree of 256 MiB or more
needs about 75 Mbit/s. On a somewhat faster link, a run keeps some files and fails with "too many requests are waiting".
Expected: exit 0 after as long as the link needs, or at least some files kept for the next run.
--control has a link that is four times as fast.
"""

import base64

from rig_store import *

FILES, FILE_BYTES, LINK = 8, 2_000_000, 1_600_000 if "--control" in sys.argv else 400_000
c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
far = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url, near_store, far_store = c.url("ingest0"), c.url("store0"), far.url("store0")
for name in "query0", "ingest0", "compact0":
    far.stop(name)
c.stop("compact0")
must(url, "PUT", "/v1/trees/t")
for _ in range(FILES):
    event = {"kind": "dump", "body_base64": base64.b64encode(os.urandom(FILE_BYTES)).decode()}
    append(url, "t", [{"id": str(stream(url, "t")), "parent": None, "events": [event]}])
c.stop("ingest0", signal.SIGTERM)

near = ("--store", "s3://rootline", "--endpoint", near_store)
if "--restore" in sys.argv:
    assert run("backup", "t", *near, "--backups", "s3://backups")[0] == 0
    words = ("restore", "t", "--store", "s3://rootline/far", "--endpoint", far_store)
    words += ("--backups", "s3://backups", "--backups-endpoint", near_store)
else:
    words = ("backup", "t", *near, "--backups", "s3://rootline/far", "--backups-endpoint", far_store)
far.faults(links={"*": LINK})


def kept():
    return sum(size >= FILE_BYTES for size in objects(far_store, "far/").values())


command = subprocess.Popen([BIN, *words], env=KEYS)
atexit.register(command.kill)
wait_for(lambda: command.poll() is not None or kept(), 100)
verdict(not kept(), f"{words[0]} exits with {command.poll()}, and has saved none of {FILES} files")
