"""`retain --forever` exits with 0 and says "keep", although the policy has removed nodes while it ran.

Promise: docs/guides/retention.md#policies, "If the policy removes nodes while the command runs, the command fails."
It takes a gateway that answers 504 for some seconds, which the command waits out.

Cause: `set_policy` in crates/engine/node/src/node/retention.rs sees an `Expiry` only after the revision that the command has
read. If that first read is the request that is held up, the pruning is before it, and nothing tells the caller.

Right result: the command fails, or says that the tree was pruned. With --control the gateway works.
"""

from rig_retention import *

c = small_cluster()
url = c.url("query0")
ids = campaign(url)
is_pruned = lambda: described(url)["state"] == "pruned"
gateway = Delay(url, lambda *_: not CONTROL)
do("retain", "t", "--after", acting_after(4), "--keep", "crash", "--url", url)
withdrawal = ThreadPoolExecutor(1).submit(run, "retain", "t", "--forever", "--url", gateway.url)
assert wait_for(lambda: gateway.late or withdrawal.done(), 10, 0.02)
assert described(url)["nodes"] == len(ids), "the command began too late"
wait_for(is_pruned, 25, 0.1)
gateway.delays = lambda *_: False
code, said = withdrawal.result()
print(f"the withdrawal exits with {code}: {said}")
verdict(
    code == 0 and is_pruned() and "pruned" not in said,
    f"the withdrawal began with {len(ids)} nodes, and exited with 0 when {described(url)['nodes']} were left",
)
