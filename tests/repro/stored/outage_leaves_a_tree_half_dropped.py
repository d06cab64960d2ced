"""An outage of the store begins just as a drop has written the descriptor, and outlasts the call. Afterwards `rootline drop` says that there is no such tree,
and `rootline restore` says that there is one and that it must be dropped. Nothing finishes the drop until the cluster's members change.

Promises: after a drop the name is free (W2), and the drop can be undone (R9); once faults end, a dropped tree's objects are deleted (L8).

Cause: `Node::drop_tree` tells the compact node only after `begin_drop` has succeeded. The client's drop first asks for the incarnation, which a tree that
is being dropped does not give. `free_name` in backup/claim.rs refuses such a name, although anyone may finish a drop, as `create` and `restore_records` do.

Expected: the drop or the restore succeeds.
--control has the outage begin before the descriptor is written."""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
store, is_armed = c.url("store0"), threading.Event()
WHERE = ("t", "--store", "s3://rootline", "--endpoint", store, "--backups", "s3://backups")


def answer(method, path, headers):
    if method == "PUT" and path.endswith("catalog/t") and is_armed.is_set():
        is_armed.clear()
        if "--control" not in sys.argv:
            call(store, method, path, headers.body, dict(headers))
        c.faults(outage=True)


url = Node("query", "s3://rootline", Proxy(store, answer).url).url
time.sleep(3)
must(url, "PUT", "/v1/trees/t")
assert run("backup", *WHERE)[0] == 0
is_armed.set()
assert call(url, "DELETE", "/v1/trees/t")[0] == 503
c.faults()
time.sleep(20)
print(*run("drop", "t", "--yes", "--url", url))
code, said = run("restore", *WHERE)
print(code, said)
verdict(code != 0, "the tree can be neither dropped nor restored")
