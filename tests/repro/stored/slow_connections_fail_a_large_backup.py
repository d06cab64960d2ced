"""An idle tree of 600 MB is backed up to a distant bucket. The link has no limit, but one connection carries 4 MB/s, as between regions. The first
256 MiB pass in seconds. Then the backup sends one file at a time, and exits with 75: "too many requests are waiting for the object store".
The next run keeps those files, so a large tree needs a run for each 500 MB or so.

Promises: R4, R7 (75 is for 64 snapshots in a row that lose a file). deploying.md offers backups "on another server or cloud".
Cause: store/traffic/link.rs, note_success, takes each upload that is slower than about 20 MB/s for a full link, and narrows it to one file.
The other 31 copies of backup/copier.rs wait for room, and store/traffic/mod.rs gives that wait 28 s.
Expected: exit 0.
--control gives a connection 40 MB/s.
"""

# By hand: it writes 2 GB, and takes over a minute.

import base64

from rig_store import *

BATCHES, SPEED = 150, 40e6 if "--control" in sys.argv else 4e6
c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, store = c.url("ingest0"), c.url("store0")
must(url, "PUT", "/v1/trees/t?partitions=2")


def write(_):
    first = stream(url, "t")
    bodies = (base64.b64encode(os.urandom(100_000)).decode() for _ in range(40))
    events = ([{"kind": "dump", "body_base64": body}] for body in bodies)
    append(url, "t", [{"id": str(first + n), "parent": None, "events": one} for n, one in enumerate(events)])


list(ThreadPoolExecutor(4).map(write, range(BATCHES)))
assert wait_for(lambda: must(url, "GET", "/v1/trees/t")["merge_lag_s"] == 0, 120)
for name in "ingest0", "compact0":
    c.stop(name, signal.SIGTERM)

far = Proxy(store, lambda method, path, headers: time.sleep(int(headers.get("content-length", 0)) / SPEED))
words = ("--store", "s3://rootline", "--endpoint", store, "--backups", "s3://rootline/far")
began = time.time()
code, said = run("backup", "t", *words, "--backups-endpoint", far.url, timeout=400)
saved = sum(objects(store, "far/").values()) // 10**6
print(f"after {time.time() - began:.0f} s:", said)
verdict(code != 0, f"backup exits with {code} after {saved} of {4 * BATCHES} MB")
