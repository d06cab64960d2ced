"""Something deletes the last slot under a busy owner. The owner notices and exits, and the operator follows the alert's runbook.

Promise B1 and R13: acknowledged nodes survive, and a hole gives `corrupt`, never a shorter log. docs/operating/operating.md#alerts: "Run
`rootline verify --repair`, and restore the objects that it still calls damaged."

Cause: only the next slot vouched for the lost one, and the owner could exit before that had landed.

Expected: the repair names the slot as damaged and exits with 1, as in 0.5.0.
--control lets the owner raise its witness before the slot is deleted."""

from rig_store import *


def gives_up_nodes():
    c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
    store, ingest = c.url("store0"), c.url("ingest0")
    c.stop("compact0", signal.SIGTERM)
    must(ingest, "PUT", "/v1/trees/t?partitions=1")
    a = stream(ingest, "t")
    for n in range(20):
        append(ingest, "t", [node(a + n, a + n - 1 if n else None, ("log", "acknowledged"))])
        time.sleep(0.1)
    time.sleep(6 * ("--control" in sys.argv))
    lose(store, stored_slots(store)[-1])
    call(ingest, "POST", "/v1/trees/t/nodes", {"nodes": [node(a + 20, a + 19)]}, timeout=5)
    assert wait_for(lambda: not c.alive("ingest0"), 20), "the owner has not noticed"
    code, said = run("verify", "t", "--repair", "--store", "s3://rootline", "--endpoint", store)
    print(f"20 nodes were acknowledged; verify --repair exits {code}: {said[-500:]}")
    c.close()
    return code == 0


# The witness may happen to be raised in between.
verdict(
    any(gives_up_nodes() for _ in range(3)), "the repair has given up an acknowledged node, and exits with 0"
)
