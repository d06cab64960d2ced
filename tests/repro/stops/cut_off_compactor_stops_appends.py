"""The only compact node loses the store in the middle of a merge, and stays up. Appends then get 429 for as long as it lives; killing it cures that.

Promise L7, and docs/internals/promises.md (5): "No compact node serves: the owner does all that its appends would wait for". This one fails /healthz
and can do nothing. The same holds for several compact nodes that lose the store together, as when their role's credentials are revoked.

Cause: the last of a role is never suspended, nor are peers that are all alike (cluster/coordinator.rs, can_spare; cluster/health.rs), and its
heartbeats go on. compact/visit.rs, update, revokes only the claims of members that do not serve (is_lost), however old they are, and
policy.rs, log_merge, starts no merge while one is claimed. So the owner, which has the memory and the slots, never merges, and the log grows to
2,048 slots or 512 MiB.

Expected: the owner takes the merge over, and appends go on.
--control kills the compact node at the moment that it loses the store."""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "2GiB")
c.stop("compact0")
is_cut_off = threading.Event()


def answer(method, path, headers):
    if method == "PUT" and "/data/" in path and "levels" not in path:
        is_cut_off.set()
    return s3_error(403, "AccessDenied", "Access Denied") if is_cut_off.is_set() else None


compact = Node("compact", "s3://rootline", Proxy(c.url("store0"), answer).url)
url = c.url("ingest0")
must(url, "PUT", "/v1/trees/t?partitions=1")
first = stream(url, "t")
append(url, "t", [node(first, None)])
assert is_cut_off.wait(30), "the compact node began no merge"
if "--control" in sys.argv:
    compact.process.kill()

id, saved = first + 1, time.time()
while id < first + 4500 and time.time() < saved + 90:
    status, body, _ = call(url, "POST", "/v1/trees/t/nodes", {"nodes": [node(id, id - 1, ("log", "step"))]})
    if status == 200:
        id, saved = id + 1, time.time()
    else:
        time.sleep(0.25)
print(f"{id - first} appends were saved; the last reply: {status} {body.decode()}")
print("the compact node's /healthz:", call(compact.url, "GET", "/healthz")[0])
verdict(
    status != 200,
    "appends were refused for 90 s, behind the claim of a compact node that cannot reach the store",
)
