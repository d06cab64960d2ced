"""The store fails over to a replica that lacks a drop, while the deletes that empty the tree are on their way.

Promise: deploying.md, Failing over to a replica: the replica "may show it as `corrupt`. Drop it again."
Expected: the tree is whole or `corrupt`. It can be dropped, its files go, and its name can be used again.
--control lets the deletes land just before the failover."""

from rig_gateway import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url, gateway = c.url("query0"), Gateway(c)


def files():
    """All but fences and closed manifests."""
    return {key for key, size in objects(gateway.store, "trees/").items() if size >= 100}


must(url, "PUT", "/v1/trees/t?partitions=2")
parent = None
for n in range(8):
    first = stream(url, "t")
    append(url, "t", [node(first, parent, ("log", "in the replica"))])
    parent = first
assert wait_for(lambda: any("/data/" in key for key in files()), 60)
gateway.replicate()
gateway.holds = lambda method, path: method == "DELETE" and "/data/" in path
assert call(url, "DELETE", "/v1/trees/t")[0] in (200, 204)
gateway.fail_over(lands_before="--control" in sys.argv, kills="compact0")
gateway.restart_nodes()

status, body, _ = call(url, "GET", "/v1/trees/t/counts?kinds=log")
print("counts:", status, body.decode())
is_right = json.loads(body)["total"] == 8 if status == 200 else b'"corrupt"' in body
code, said = run("drop", "t", "--yes", "--url", url)
is_emptied = code == 0 and wait_for(lambda: not files(), 120)
must(url, "PUT", "/v1/trees/t")
append(url, "t", [node(stream(url, "t"), None, ("log", "new"))])
is_new = must(url, "GET", "/v1/trees/t/counts?kinds=log")["total"] == 1
verdict(
    not (is_right and is_emptied and is_new),
    f"{is_right=}, {is_emptied=}, {is_new=}; the second drop says: {said}",
)
