"""From the first step of the upgrade from 0.4.0 until the last, a query node that has been replaced takes no append, and says that it is ready.

Promises H1 ("Any ingest or query node takes any request, so a load balancer may stand in front") and U2. deploy/kubernetes puts query nodes
behind the clients' Service. From 0.3.0 to 0.4.0 the same steps refuse no such append.

Cause: b2f80d3 changed the calls between nodes (RLRQ to RLCA), and neither release reads the other's. The new node cannot forward to an old
owner, and each append hangs for 5 s before its 503. It never has a seat, so `is_cut_off` stays false and /healthz gives 200.

Expected: the append is forwarded, or else the node is not ready, or refuses at once and the changelog's steps say so.
PREVIOUS_ROOTLINE names a build of 0.4.0. --control restarts the query node with that."""

# Needs: PREVIOUS_ROOTLINE

import os

NEW, os.environ["ROOTLINE"] = os.environ["ROOTLINE"], os.environ["PREVIOUS_ROOTLINE"]

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url = c.url("query0")
must(url, "PUT", "/v1/trees/t")
first = stream(url, "t")
append(url, "t", [node(first, None)])
c.stop("query0", signal.SIGTERM)
if "--control" not in sys.argv:
    c.procs["query0"]["command"][0] = NEW
c.start("query0")
began, status = time.time(), 0
while status != 200 and time.time() < began + 40:
    status, body, _ = call(url, "POST", "/v1/trees/t/nodes", {"nodes": [node(first + 1, first)]})
    print(f"{time.time() - began:.1f} s: {status} {body[:200]}; /healthz {call(url, 'GET', '/healthz')[0]}")
is_ready = call(url, "GET", "/healthz")[0] == 200
verdict(status != 200 and is_ready, "a ready, upgraded query node took no append in 40 s")
