"""While MinIO has too few drives to write anything, nodes stay ready, and name no cause.

Promise D4: a running node fails /healthz while the store is down for over 10 s. MinIO reports a lost quorum as 503 `SlowDownWrite` or `SlowDownRead`
(cmd/api-errors.go; https://github.com/minio/minio/issues/17369), and that lasts until someone mends the drives.

Cause: store/replies.rs, Throttling::of, matches any reply that contains "SlowDown", and server/src/store/checkup.rs, persist, passes a store that
throttles even if not one request has succeeded. So RootlineNodeNotReady and RootlineRoleMissing stay silent.

Expected: /healthz fails within 45 s.
--control answers 503 ServiceUnavailable."""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
code, is_down = "ServiceUnavailable" if "--control" in sys.argv else "SlowDownWrite", False
refuse = lambda method, *_: (
    s3_error(503, code, "Resource requested is unwritable, please reduce your request rate")
    if is_down and method == "PUT"
    else None
)
ingest = Node("ingest", "s3://rootline/own", Proxy(c.url("store0"), refuse).url)
must(ingest.url, "PUT", "/v1/trees/t?partitions=1")
a = stream(ingest.url, "t")
is_down = True
print(
    "an append:", *call(ingest.url, "POST", "/v1/trees/t/nodes", {"nodes": [node(a, None, ("log", "x"))]})[:2]
)
has_failed = wait_for(lambda: call(ingest.url, "GET", "/healthz")[0] != 200, 45)
print('the log says "not ready":', "not ready" in ingest.said())
verdict(not has_failed, "a node stays ready although MinIO has taken no write for 50 s")
