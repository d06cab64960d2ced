"""After a partition changes hands between live nodes, the record of its log's end stands still, and is rewritten without end.

Promise R13 and B6 (docs/internals/promises.md: the owner raises the record "about 3 s after a commit", and only "a log's last 3 s" can be lost
unnoticed), and L9 (an idle tree makes no requests).

Cause: ingest/end.rs raises the record only on top of the recorder's own last version, and ends only after two of its own writes in a row.
A replaced owner's recorder goes on, and both write every 1.5 s, so each spoils the other's turn. That lasts until the old one sees its
slots merged: with no compact node, for good.

Expected: the idle tree writes nothing, and the loss of one copy of its last slots costs nothing.
--control pauses no owner."""

import re

from rig_store import *

c = Cluster("--ingest", "2", "--query", "1", "--compact", "1", *INSTANT, "--memory", "512MiB")
query, store = c.url("query0"), c.url("store0")
c.stop("compact0")  # so that the slots are still the only copy
must(query, "PUT", "/v1/trees/t?partitions=1")
a, slots = stream(query, "t"), lambda: set(stored_slots(store))
count = 0


def write(url, seconds):
    global count
    end = time.time() + seconds
    while time.time() < end:
        append(url, "t", [node(a + count, a + count - 1 if count else None, ("log", "step"))])
        count += 1
        time.sleep(0.2)


write(query, 2)
owner, other = sorted(c.names("ingest"), key=lambda name: -metric(c, name, "rootline_log_slots_total"))
if "--control" not in sys.argv:
    c.signal(owner, signal.SIGSTOP)
write(c.url(other), 3)
c.signal(owner, signal.SIGCONT)
write(c.url(other), 8)
kept = slots()
write(c.url(other), 2)
time.sleep(10)


def versions():
    listed = call(store, "GET", "/rootline?list-type=2")[1].decode()
    found = re.findall(r"<Key>((?:trees/|log-).*?)</Key>.*?<ETag>(.*?)</ETag>", listed, re.DOTALL)
    assert found
    return set(found)


before = versions()
time.sleep(10)
written = versions() - before
print(f"written between 10 and 20 s after the last append: {written}")

nodes = [*c.names("ingest"), "query0"]
for name in nodes:
    c.stop(name)
for key in slots() - kept:
    call(store, "DELETE", "/rootline/" + key)
for name in nodes:
    c.start(name)
status, body, _ = call(query, "GET", "/v1/trees/t/counts")
total, path = json.loads(body).get("total"), call(query, "GET", f"/v1/trees/t/nodes/{a + count - 1}/path")[0]
print(f"counts: {status} {total} of {count}; the last node's path: {path}; verify exits {c.verify('t')[0]}")
verdict(
    written or total != count or path != 200,
    f"{len(written)} writes in 10 idle seconds; counts give {total} of {count} acknowledged nodes, and the last one's path {path}",
)
