"""One bit of one listing is flipped on its way from the store. `GET /v1/trees` then names a tree that has never existed.

Promise 5 of docs/internals/promises.md (B7): a garbled read gives no wrong answer.

Cause: listings have no checksum, and catalog/directory.rs `list_live_names` takes a used name without a listed descriptor for a live
tree that has lost it, with no read of either.

Right: the true list, or a retryable error. The control flips nothing.
"""

from rig_log import *

c = small_cluster()
store = c.url("store0")
must(c.url("ingest0"), "PUT", "/v1/trees/night2")
(used,) = [key for key in objects(store) if key.endswith("/night2") and not key.startswith("catalog")]


def flip(method, path, _):
    if "list-type" in path and not CONTROL:
        return 200, call(store, method, path)[1].replace(used.encode(), used[:-1].encode() + b"3")


reroute(c, "query0", Proxy(store, flip).url)
restart(c, "query0")
status, body, _ = final(c.url("query0"), "GET", "/v1/trees", patience=3)
verdict(status != 503 and json.loads(body).get("trees") != ["night2"], f"the list is {body}")
