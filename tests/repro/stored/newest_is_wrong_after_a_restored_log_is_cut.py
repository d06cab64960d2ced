"""A restored tree loses slots that are not merged yet, and the operator gives them up as docs/operating/operating.md says. Counts then name an earlier crash
as the newest. All clocks are right.

Promise X8 (a group's `newest` was committed last). Release 0.6.0 answers rightly.
Cause: the log now ends before the place that the restore has noted, so `Tree::era` in catalog/tree.rs takes its next slots for restored ones.

Expected: after an acknowledgement, `newest` is that node. --control damages the original, and restores nothing."""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url, store = c.url("ingest0"), c.url("store0")
WHERE = ("t", "--store", "s3://rootline", "--endpoint", store)
c.stop("compact0", signal.SIGTERM)
c.stop("query0", signal.SIGTERM)


def do(*command):
    code, said = run(*command)
    print(command[0], "->", said)
    assert code == 0


def crash():
    id = stream(url, "t")
    append(url, "t", [node(id, None, ("crash", "x"))])
    return str(id), must(url, "GET", "/v1/trees/t/counts?kinds=crash")["groups"][0]["newest"]


must(url, "PUT", "/v1/trees/t?partitions=1")
first = stream(url, "t")
for n in range(15):
    append(url, "t", [node(first + n, None, ("log", "before"))])
if "--control" not in sys.argv:
    do("backup", *WHERE, "--backups", "s3://backups")
    must(url, "DELETE", "/v1/trees/t")
    do("restore", *WHERE, "--backups", "s3://backups")
folder = f"trees/{must(url, 'GET', '/v1/trees/t/incarnation')['incarnation']}/"
c.stop("ingest0", signal.SIGTERM)

restored = folder_slots_among(key for key in objects(store, folder) if partition_of(key) == 0)
lose(store, *(stored_slots(store) if "--control" in sys.argv else restored)[-14:-2])
do("recover", *WHERE)
c.start("ingest0")
must(url, "PUT", "/v1/trees/t?partitions=2")
wrong = [(last, named) for last, named in (crash() for _ in range(24)) if last != named]
verdict(wrong, f"{len(wrong)} counts name an earlier crash as the newest")
