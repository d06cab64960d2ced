"""In an upgrade, one query node of the release before (OLD_ROOTLINE) is still running when the new ingest nodes write. It answers a final 500 `corrupt`.

Nothing is damaged, and a client that has a new query node's address too does not try it.

Promise B7 (an outage gives a retryable error), H3, F11 (`corrupt` means a damaged object). CHANGELOG.md says to replace the query nodes first, and
nothing enforces that order.

Cause: a new ingest node writes format 4 whoever is in the roster, and the old program reports a newer format as `corrupt`.

Expected: the path, or a retryable error; or the new ingest node refuses to start or to write while such a node serves.
--control replaces the query node first."""

# Needs: OLD_ROOTLINE

import rig
from rig import *

rig.BIN = os.environ["OLD_ROOTLINE"]
c = Cluster("--ingest", "1", "--query", "2", "--compact", "1", *INSTANT, "--memory", "512MiB")
rig.BIN, ingest, query = BIN, c.url("ingest0"), c.url("query0")
must(ingest, "PUT", "/v1/trees/t?partitions=1")
a = stream(ingest, "t")
append(ingest, "t", [node(a, None, ("log", "before the upgrade"))])
for group in [["query0"]] * ("--control" in sys.argv) + [["query1"], ["ingest0", "compact0"]]:
    for name in group:
        c.stop(name, signal.SIGTERM)
        c.procs[name]["command"][0] = BIN
    for name in group:
        c.start(name)
try:
    append(ingest, "t", [node(a + 1, a, ("log", "after it"))], patience=20)
except RuntimeError:
    verdict(False, "")
answers = [call(query, "GET", "/v1/trees/t" + route)[:2] for route in (f"/nodes/{a + 1}/path", "/counts")]
print(*[f"{status} {body[:200]}" for status, body in answers], sep="\n")
print(
    "the command line, given both query nodes:",
    run("path", "t", a + 1, "--url", query + "," + c.url("query1")),
    "verify exits",
    c.verify("t")[0],
)
verdict(
    any(b'"corrupt"' in body for _, body in answers), "an old query node calls a sound tree corrupt, for good"
)
