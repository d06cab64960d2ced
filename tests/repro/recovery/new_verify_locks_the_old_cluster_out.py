"""The command line is upgraded first, and `rootline verify --repair` checks a sound tree in the store of a running cluster of 0.7.0.

Promises R1 and U2: the command may run beside a busy cluster, and older nodes are shut out only after they have all stopped.
Cause: crates/engine/src/jobs/nudger.rs, nudge_from_outside, cannot tell an old compact node, and so raises the roster's epoch.
`replace_roster` writes it in format 8, which no old node reads. `restore` and `recover` end with the same call.
Expected: the command works or refuses, and the old cluster goes on serving.
--control uses the command of 0.7.0."""

# Open: new verify locks the old cluster out
# Needs: RELEASE_0_7_0

from rig_recovery import *

c = old_cluster()
store, url = c.url("store0"), c.url("query0")
root = plant(url, "t", ("crash", "saved"))
if IS_CONTROL:
    rig.BIN = os.environ["RELEASE_0_7_0"]
show("verify", "t", "--repair", *at(store))
time.sleep(20)


def health():
    return {
        name: call(c.url(name), "GET", "/healthz")[0] if c.alive(name) else "exited" for name in nodes_of(c)
    }


def takes(id):
    return final(url, "POST", "/v1/trees/t/nodes", {"nodes": [node(id, root)]}, patience=10)[0]


running = health(), takes(root + 2)
for name in nodes_of(c):
    c.stop(name)
    c.start(name, wait=False)
wait_for(lambda: set(health().values()) == {200}, 20)
restarted = health(), takes(root + 2)
verdict(
    any({*nodes.values(), status} != {200} for nodes, status in (running, restarted)),
    f"the old nodes' health and an append give {running}, and after their restart {restarted}",
)
