"""In an upgrade, a writer sends 24 batches of 1.5 MB, eight at a time, through a new query node to an old owner.

Between two old nodes, or two new ones, they are saved in a second or two. Here few or none are saved in 30 s, and the tries get 409 `sequence_gap`.

Promise W9: up to 16 batches may be in flight. docs/operating/deploying.md: nodes are replaced one at a time, and a new query node forwards to the old owners.
Cause: a batch counts as on its way until the reply's head (engine/src/cluster/forwards.rs), which an owner of 0.5.1 sends only at the end.
A batch that has overtaken its predecessor waits there for 2 s and fills the width, so the predecessor is not sent. Such a wait never widens it.

Expected: all are saved within 30 s. --control leaves the query node old too. LAST_ROOTLINE names a build of 0.5.1.
"""

# Needs: LAST_ROOTLINE

import rig
from rig import *

BATCHES, IN_FLIGHT, BYTES, SECONDS = 24, 8, 1_500_000, 30
rig.BIN = os.environ["LAST_ROOTLINE"]
c = Cluster(*SMALL, "--memory", "2GiB")
if "--control" not in sys.argv:
    c.stop("query0", signal.SIGTERM)
    c.procs["query0"]["command"][0] = BIN
    c.start("query0")
url = c.url("query0")
must(url, "PUT", "/v1/trees/t")
first, body, statuses = stream(url, "t"), os.urandom(BYTES // 2).hex(), []
end = time.time() + SECONDS


def is_saved(at):
    batch = {"nodes": [node(first + at, first + at - 1 if at else None, ("log", body))]}
    if at == 0:
        time.sleep(0.3)  # The others overtake it, as they mostly do anyway.
    while (left := end - time.time()) > 0:
        statuses.append(status := call(url, "POST", "/v1/trees/t/nodes", batch, timeout=left)[0])
        if status == 200:
            return True
        time.sleep(0.05)
    return False


saved = sum(ThreadPoolExecutor(IN_FLIGHT).map(is_saved, range(BATCHES)))
said = f"{saved} of {BATCHES} batches were saved in {time.time() - end + SECONDS:.0f} s, with {statuses.count(409)} times 409"
print(said)
verdict(saved < BATCHES, said)
