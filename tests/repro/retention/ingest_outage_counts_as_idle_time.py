"""While no ingest node runs, a policy drops a tree whose writer never stopped trying to append.

Promises E7 and F1: "an outage delays a policy", and kills cost only time. A writer appends five times a second to a
tree with a policy of 10 s. The ingest node is killed, and started again after 25 s. The writer gets retryable errors
meanwhile, and repeats its batch. The compact node runs on, which is the only condition that docs/retention.md names.

Cause: `Retention::apply` in crates/engine/src/retention/policy.rs counts a wait as idle whether or not the cluster
could have taken an append in it.

Right result: the tree keeps its nodes, and the writer goes on. With --control no node is killed.
"""

# Open: ingest outage counts as idle time

from rig_retention import *

AFTER, OUTAGE = 10, 25
c = small_cluster()
url = c.url("query0")
ids = campaign(url)
do("retain", "t", "--after", f"{AFTER}s", "--drop", "--url", url)


def write(until):
    """Returns the final error that ended it, if any."""
    while time.monotonic() < until:
        status, data, _ = final(url, "POST", "/v1/trees/t/nodes", {"nodes": [node(ids[-1] + 1, ids[0])]})
        if status != 200:
            return json.loads(data)["error"]["code"]
        ids.append(ids[-1] + 1)
        time.sleep(0.2)
    return None


writer = ThreadPoolExecutor().submit(write, time.monotonic() + OUTAGE + 10)
time.sleep(3)
if not CONTROL:
    c.stop("ingest0")
    time.sleep(OUTAGE)
    c.start("ingest0")
error, found = writer.result(), described(url)
verdict(
    error or found["nodes"] < len(ids),
    f"the writer got `{error}`, and the tree is {found['state']} with {found['nodes']} of {len(ids)} acknowledged nodes",
)
