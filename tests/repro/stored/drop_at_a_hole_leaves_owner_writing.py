"""One old slot of a busy log is lost. The operator drops the damaged tree and restores it from the backup, as the docs advise. The
writer has not stopped. Its appends go on being acknowledged after DELETE has answered, and after the restore: into the dropped tree.

Promises: W2 (after DELETE, appends stop at once), B1 and B6 (an acknowledged append is seen by later queries).
Cause: catalog/fence.rs `fence` takes a hole for the log's end when it closes (`Holes::Ignored`), so the closing fence goes into the hole
and not in the owner's way. The owner goes on until it rereads the descriptor.
Expected: no append that is sent after DELETE's reply gets 200.
--control loses no slot.
"""

from rig_store import *

c = Cluster("--ingest", "1", "--query", "1", "--compact", "0", *INSTANT, "--memory", "512MiB")
ingest, store = c.url("ingest0"), c.url("store0")
must(ingest, "PUT", "/v1/trees/t")
first, acknowledged = stream(ingest, "t"), []
append(ingest, "t", [node(first, None, ("log", "root"))])
copy = lambda verb: run(
    verb, "t", "--store", "s3://rootline", "--endpoint", store, "--backups", "s3://backups"
)
print(copy("backup"))


def write():
    for id in range(first + 1, first + 10_000):
        sent = time.time()
        status, data, _ = call(
            ingest, "POST", "/v1/trees/t/nodes", {"nodes": [node(id, id - 1, ("log", "step"))]}
        )
        if status != 200:
            return print("the writer is stopped by", status, data)
        acknowledged.append((sent, id))
        time.sleep(0.05)


writer = threading.Thread(target=write, daemon=True)
writer.start()
assert wait_for(lambda: len(acknowledged) > 8, 30)
if "--control" not in sys.argv:
    print("lost", *lose(store, stored_slots(store)[-7]))
print("DELETE", call(c.url("query0"), "DELETE", "/v1/trees/t")[:2])
dropped = time.time()
print(copy("restore"))
restored = time.time()
writer.join(30)
late = [[id for sent, id in acknowledged if sent > since] for since in (dropped, restored)]
print(
    "acknowledged after the drop:",
    len(late[0]),
    "after the restore:",
    len(late[1]),
    "for",
    round(acknowledged[-1][0] - dropped, 1),
    "s",
)
if late[1]:
    print(call(c.url("query0"), "GET", f"/v1/trees/t/nodes/{late[1][-1]}/path")[:2])
verdict(
    late[0],
    f"{len(late[0])} appends were acknowledged after DELETE, {len(late[1])} of them after the restore, and are nowhere",
)
