"""Under a running cluster, the store's gateway answers every request with 200 and a page of HTML. The stored objects are sound.

`GET /v1/trees` then answers 200 with no trees, and `rootline trees` exits with 0. Every other call gets 503.

Promises: B7 and F9 (an outage gives retryable errors, never a wrong answer). CHANGELOG.md: a gateway's page counts as an outage.
Cause: any XML element parses as a listing with no objects (crates/engine/cluster/src/store/listing.rs), and `Catalog::live_names` reads nothing else.

Expected: the tree is listed, or the call gets 503. --control sends the same page with 503.
"""

from rig_store import *

PAGE, is_down = b"<html><body>Down for maintenance</body></html>", threading.Event()
STATUS = 503 if "--control" in sys.argv else 200
c = Cluster(*SMALL, *INSTANT, "--memory", "256MiB")
gateway = Proxy(c.url("store0"), lambda *_: (STATUS, PAGE) if is_down.is_set() else None)
url = Node("ingest", "s3://rootline/own", gateway.url).url
must(url, "PUT", "/v1/trees/t")
assert must(url, "GET", "/v1/trees")["trees"] == ["t"]
is_down.set()
status, reply, _ = call(url, "GET", "/v1/trees")
print(status, reply.decode())
verdict(status == 200 and json.loads(reply)["trees"] != ["t"], f"the list of trees is {reply.decode()}")
