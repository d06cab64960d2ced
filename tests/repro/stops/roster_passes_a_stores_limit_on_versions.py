"""The bucket has versioning, and the store keeps at most 10,000 versions of a key, as MinIO can be set to. The roster is replaced every
1.5 s even in an idle cluster, so it gets there after 4.2 hours. This proxy begins the roster's count ten short of the limit.
Afterwards a failed ingest node was never replaced.

Promise: the other nodes take over from one that has failed.
Cause: the coordinator wrote the one key `members/roster` for ever. journal/outside-faults.md weighs the cures.
Right: appends resume. --control: the store has no limit.
"""

from collections import Counter

from rig_store import *

LIMIT, CONTROL = 10_000, "--control" in sys.argv
c = Cluster(*SMALL, *INSTANT, "--memory", "256MiB")
for name in ("ingest0", "query0", "compact0"):
    c.stop(name)
versions, refused = Counter({"/rootline/x/members/roster": LIMIT - 10}), threading.Event()


def limit_versions(method, path, _):
    versions[path] += method == "PUT"
    if method == "PUT" and versions[path] > LIMIT:
        refused.set()
        return None if CONTROL else s3_error(400, "MaxVersionsExceeded", "too many versions of this object")


endpoint = Proxy(c.url("store0"), limit_versions).url
query, first = (Node(role, "s3://rootline/x", endpoint) for role in ("query", "ingest"))
must(query.url, "PUT", "/v1/trees/t?partitions=1")
root = stream(query.url, "t")
append(query.url, "t", [node(root, None)])
refused.wait(40)
first.process.kill()
Node("ingest", "s3://rootline/x", endpoint, wait=False)
status, body, _ = final(
    query.url, "POST", "/v1/trees/t/nodes", {"nodes": [node(root + 1, root)]}, patience=40
)
verdict(
    status != 200,
    f"after 40 s an append gets {status} {body[:150]}",
)
