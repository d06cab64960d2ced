"""A commit of 0.7.0 is on its way to the store when its node is killed for the upgrade. The new nodes start, and the tree is closed.
Then the write lands.

Promises E1, F1 and U1: closing is final, and a late request never changes an answer.
Cause: crates/engine/src/catalog/closing.rs, end_epochs, ends only the epochs of format 8. A partition that no new node has taken over
keeps the open end of its old log, which only `fence_old_log` would take.
Expected: the closed tree keeps its count of nodes.
--control lets the write land before the close."""

# Open: closed tree grows after the upgrade
# Needs: RELEASE_0_7_0

from rig_gateway import Gateway
from rig_recovery import *

c = old_cluster()
gateway, url = Gateway(c), c.url("query0")
root = plant(url, "t", ("crash", "saved"))
gateway.holds = is_folder_slot_write
batch = {"nodes": [node(root + n, root, ("crash", "late")) for n in range(2, 7)]}
threading.Thread(
    target=call, args=(c.url("ingest0"), "POST", "/v1/trees/t/nodes", batch), daemon=True
).start()
assert gateway.has_held.wait(20)
for name in gateway.nodes:
    c.stop(name)
    c.procs[name]["command"][0] = BIN
gateway.holds = lambda *_: False
gateway.restart_nodes()


def count():
    return must(url, "GET", "/v1/trees/t/counts")["total"]


if IS_CONTROL:
    gateway.release()
do("close", "t", "--url", url)
closed_with = count()
gateway.release()
counts = [count()]
restart(c, gateway.nodes)
counts.append(count())
state = must(url, "GET", "/v1/trees/t")["state"]
verdict(
    counts != [closed_with] * 2,
    f"a tree that was closed with {closed_with} nodes is {state}, and has {max(counts)}",
)
