"""An ingest node dies, and a node of another cluster comes up at its address. Appends to the first cluster are then acknowledged, and saved in the other.

Promise B1 and B6: an acknowledged node is saved, and the next query sees it. D1: each store is its own cluster. The other cluster holds a restored
backup of the tree, as a staging copy would, so the ids fit, and so does the receipt, which is the documented guard. The writer is the Python client,
and it is given only a query node of the first cluster. H5 and W7: a tree that the other cluster lacks gets the final `unknown_tree`.

It takes two clusters with no tokens, or with one cluster token, and an address that is used again, as a pod's or a local port is. It lasts until the
dead node is suspended, and for as long as no other ingest node serves, since the last of a role keeps its partitions.

Cause: ingest/route.rs, forward. Request::Command names only the tree, and neither the member, nor the cluster, nor the incarnation that it is meant
for. node.rs, Node::answer, runs it on its own tree of that name, and the sender passes on whatever incarnation comes back.

Expected: a retryable error.
--control leaves the address unused."""

import rootline
from rig import *

ours, theirs = (Cluster(*SMALL, *INSTANT, "--memory", "512MiB") for _ in range(2))
url = ours.url("query0")
for tree in ("campaign", "only-ours"):
    must(url, "PUT", f"/v1/trees/{tree}")
for command, c in (("backup", ours), ("restore", theirs)):
    code, said = run(
        command,
        "campaign",
        "--store",
        "s3://rootline",
        "--endpoint",
        c.url("store0"),
        "--backups",
        "s3://safe",
        "--backups-endpoint",
        ours.url("store0"),
    )
    assert code == 0, said

theirs.stop("ingest0")
ours.stop("ingest0")
if "--control" not in sys.argv:
    moved = theirs.procs["ingest0"]
    moved["command"] = [word.replace(moved["url"][7:], ours.url("ingest0")[7:]) for word in moved["command"]]
    moved["url"] = ours.url("ingest0")
theirs.start("ingest0")
time.sleep(8)

refusal = call(url, "POST", "/v1/trees/only-ours/streams")
print("a stream in a tree that only the first cluster has:", refusal[0], refusal[1].decode())
writer = None
try:
    with rootline.Client(url, retry_for=8).tree("campaign").writer() as writer:
        id = writer.append(None, [("crash", b"assertion failed")])
except rootline.RootlineError as error:
    print("the writer:", error)
    writer and writer.abandon()
    verdict(refusal[0] == 404, "a tree that exists is unknown")
ours_says, theirs_says = (
    call(c.url("query0"), "GET", f"/v1/trees/campaign/nodes/{id}/path") for c in (ours, theirs)
)
print("the writer closed without an error")
print("the cluster that it wrote to:", ours_says[0], ours_says[1].decode())
print("the other cluster:           ", theirs_says[0], theirs_says[1].decode())
verdict(ours_says[0] != 200, "an acknowledged node is not in the cluster that acknowledged it")
