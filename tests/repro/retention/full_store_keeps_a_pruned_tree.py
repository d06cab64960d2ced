"""On a full store, a drop that names the incarnation from before a pruning must make room, as any other does."""

from rig_retention import *

FULL = s3_error(507, "XMinioStorageFull", "no room")
c = small_cluster()
url, store = c.url("query0"), c.url("store0")
triaged_campaign(url, "t")
incarnation = lambda: must(url, "GET", "/v1/trees/t/incarnation")["incarnation"]
first = incarnation()
prune(url, "t", "--keep", "crash")
runs = f"trees/{incarnation()}/0/data/"
assert objects(store, runs)
link = Proxy(store)
behind = Node("query", "s3://rootline", link.url)
used = lambda: sum(objects(store).values())
room = used() - 10_000
link.answer = lambda method, *_: FULL if method == "PUT" and used() > room else None
status = final(behind.url, "DELETE", f"/v1/trees/t?incarnation={first}")[0]
verdict(status != 200 and described(url)["state"] != "dropped", f"the drop gets {status} for 90 s")
