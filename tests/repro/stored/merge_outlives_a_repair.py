"""The compact node dies as it publishes the merge of a log. A slot is lost, and the operator gives up the appends from there on as docs/operating/operating.md says.
Appends resume, and the log uses those slots' numbers again. Then the merge's swap of the manifest lands. The acknowledged node is gone, those that were
given up are back, and `verify` says sound.
With --paused no write is late: the node is paused during the merge, and mostly publishes it as it wakes.
With --last the lost slots are the log's last, so deleting the record of its end is enough, and no repair runs.

Promises: acknowledged nodes survive (B1); pausing a node costs time and never a right answer (F1); late writes lose nothing (F10).

Cause: `set_strays_aside` in lsm/holes.rs shortens the log, and leaves the manifest as it is. So a claim on slots past the new end stands, and its job raises
the floor over the new slots. The new owner's fence does not revoke it either.

Expected: the node that was acknowledged after the repair stays.
--control never lets the swap land."""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
store, url = c.url("store0"), c.url("ingest0")
c.stop("query0")
c.stop("compact0")
must(url, "PUT", "/v1/trees/t?partitions=1")
first = stream(url, "t")
for n in range(3):
    append(url, "t", [node(first + n, None, ("log", "before"))])

swaps, has_come, may_go = [], threading.Event(), threading.Event()


def answer(method, path, _):
    if method == "PUT" and path.endswith("/0/manifest"):
        swaps.append(path)  # the claim, its seal, and the job's result
    if method == "PUT" and ("/0/data/" in path if "--paused" in sys.argv else len(swaps) == 3):
        has_come.set()
        may_go.wait()


compact = Node("compact", "s3://rootline", Proxy(store, answer).url).process
assert has_come.wait(30)
compact.send_signal(signal.SIGSTOP if "--paused" in sys.argv else signal.SIGKILL)
time.sleep(4)
c.stop("ingest0")
lose(store, *stored_slots(store)[-3 : None if "--last" in sys.argv else -2])
if "--last" not in sys.argv:
    code, said = recover(store)
    assert code == 0, said

c.start("ingest0")
new = stream(url, "t")
append(url, "t", [node(new, None, ("crash", "after"))])
if "--control" not in sys.argv:
    may_go.set()
compact.send_signal(signal.SIGCONT)
time.sleep(6)
c.start("query0")
status, body, _ = call(c.url("query0"), "GET", f"/v1/trees/t/nodes/{new}/path")
print(status, body[:300].decode(), c.verify("t"), sep="\n")
verdict(status != 200, f"the path of an acknowledged node gives {status}")
