"""A pruning that a policy began under 0.8.0 removes nodes after the upgrade, against a confirmed withdrawal.

Promises E9 and docs/guides/retention.md#policies: `--forever` "also ends a pruning that the last one has begun", and one is
given up once all nodes have been down together. The cluster is stopped for the upgrade while a policy prunes. The
policy is withdrawn on the new release, before any compact node has started.

Cause: format 8 removes the policy when its pruning begins, so `From<OldLife>` in crates/engine/base/src/format/old/life.rs
gives a pruning that looks like an administrator's.

Right result: the tree keeps its nodes, or the withdrawal fails. With --control the first nodes are of this release.
"""

# Needs: RELEASE_0_8_0

import rig
from rig_retention import *

NODES = ("compact0", "ingest0", "query0")
rig.BIN = BIN if CONTROL else os.environ["RELEASE_0_8_0"]
c = small_cluster()
rig.BIN, url = BIN, c.url("query0")
triaged_campaign(url, "t", passes=2000)
nodes = described(url)["nodes"]
must(url, "PUT", "/v1/trees/t/policy", {"after_s": 1, "keep": {"kinds": ["crash"]}})
assert wait_for(lambda: described(url)["state"] == "pruning", 60, 0.01)
for name in NODES:
    c.stop(name)
    c.procs[name]["command"][0] = BIN
c.start("ingest0")
c.start("query0")
assert described(url)["nodes"] == nodes, "the nodes were stopped too late"

code, said = run("retain", "t", "--forever", "--url", url)
print(f"the withdrawal exits with {code}: {said}")
c.start("compact0")
loss = watch_for_loss(url, nodes, time.monotonic() + 35)
verdict(code == 0 and loss, loss and f"the withdrawal was confirmed, and then the tree was {loss[1]}")
