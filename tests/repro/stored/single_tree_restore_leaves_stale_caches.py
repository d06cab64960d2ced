"""One tree's folder is put back to an older copy, as from a bucket's versions, after two idle minutes. Only a query node is left running.

It never notices. It shows the lost node, and calls a node unknown that was acknowledged after the restore.

Promise R11 (a node whose store went back "says so and exits", and shows lost nodes "for 7 s at most"), B6, H5. docs/internals/promises.md says only that a
node notices "if it has had the tree open since".

Cause: catalog/directory.rs, forget_idle, drops the tree's views but not its cached files. The restored manifest gives the same job numbers, and so the
same names, to other files. The witness (store/witness.rs) is not in the tree's folder.

Expected: the lost node is unknown and the new one is found, or the query node stops.
--control restarts the query node too."""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, query, store = c.url("ingest0"), c.url("query0"), c.url("store0")
ask = lambda id: call(query, "GET", f"/v1/trees/t/nodes/{id}/path")[:2]
files = lambda: {key for key in objects(store, "trees/") if "/0/data/" in key}


def add(body):
    """A new root, merged."""
    before, first = files(), stream(ingest, "t")
    append(ingest, "t", [node(first, None, ("crash", body))])
    assert wait_for(lambda: files() - before, 30)
    time.sleep(3)
    return first


must(ingest, "PUT", "/v1/trees/t?partitions=1")
add("in the copy")
copy = {key: call(store, "GET", "/rootline/" + key)[1] for key in objects(store, "trees/")}
lost = add("lost")
assert ask(lost)[0] == 200
slots = set(objects(store, "log-"))
time.sleep(140)
# While one copy of its slot is left, the node is not lost, and `recover` rightly brings it back.
assert wait_for(lambda: not slots & objects(store, "log-").keys(), 120), "the log was not collected"

restarted = ["ingest0", "compact0"] + ["query0"] * ("--control" in sys.argv)
[c.stop(name, signal.SIGTERM) for name in restarted]
for key in objects(store, "trees/").keys() - copy.keys():
    call(store, "DELETE", "/rootline/" + key)
for key, data in copy.items():
    call(store, "PUT", "/rootline/" + key, data)
# The copy's last epoch was open, and its log has been collected since.
print(recover(store))
[c.start(name) for name in restarted]
new = add("after the restore")
for _ in range(2):
    answers = ask(lost), ask(new)
    print(
        f"the lost node: {answers[0][0]} {answers[0][1][:170]}; the new one: {answers[1][0]} {answers[1][1][:130]}"
    )
    time.sleep(5)
verdict(
    answers[0][0] == 200 or answers[1][0] in (404, 500),
    f"after the restore a lost node gives {answers[0][0]}, and an acknowledged one {answers[1][0]}",
)
