"""In the upgrade from 0.4.0, new query nodes that outnumber the writers take the roster and suspend every ingest and compact node. All
partitions then go to one ingest node, and if that one dies, appends stop although another is well and ready.

Promises U2, F3 (a dead node's partitions move within 3 s), F4 and F8.

Cause: b2f80d3 changed the calls between nodes, but both releases still share one roster. New query nodes take the old coordinator for dead, and
support each other at the addresses of their seats (cluster/election.rs). The winner hears no old node, and the old ones are too few to win the
roster back. Only the last seat of a role gets work, dead or not (cluster/roster.rs).

Expected: the old ingest nodes keep their partitions, and take over from each other.
The query nodes are killed, as in scripts/check_upgrade.py. With --gently they get SIGTERM, and the store later pauses for 5 s.
PREVIOUS_ROOTLINE names a build of 0.4.0. --control restarts the query nodes with that."""

# Needs: PREVIOUS_ROOTLINE

import os

NEW, os.environ["ROOTLINE"] = os.environ["ROOTLINE"], os.environ["PREVIOUS_ROOTLINE"]

from rig import *

c = Cluster("--ingest", "2", "--query", "5", "--compact", "1", *INSTANT, "--memory", "512MiB")
url = c.url("ingest0")
must(url, "PUT", "/v1/trees/t")
for name in c.names("query"):
    c.stop(name, signal.SIGTERM if "--gently" in sys.argv else signal.SIGKILL)
    if "--control" not in sys.argv:
        c.procs[name]["command"][0] = NEW
    c.start(name)
    time.sleep(3)
if "--gently" in sys.argv:
    c.signal("store0", signal.SIGSTOP)
    time.sleep(5)
    c.signal("store0", signal.SIGCONT)
time.sleep(10)


def route(url):
    _, _, headers = call(url, "POST", "/v1/trees/t/nodes", {"nodes": [node(stream(url, "t"), None)]})
    return headers.get("Rootline-Route") or url


owners = [route(url) for _ in range(30)]
print("owners of 30 streams:", {n: owners.count(c.url(n)) for n in c.names("ingest")})
victim, other = sorted(c.names("ingest"), key=lambda n: -owners.count(c.url(n)))
c.stop(victim)
time.sleep(10)
opened = wait_for(lambda: call(c.url(other), "POST", "/v1/trees/t/streams")[0] == 200, 20)
print(f"{victim} is killed; {other}'s /healthz:", call(c.url(other), "GET", "/healthz")[0])
verdict(not opened, "30 s after one of two ingest nodes died, the other opened no stream")
