"""An ingest node that has lost the store keeps its partitions, for up to 5 minutes, if a healthy peer happens to be on probation.

Promise F3: "A node that is unreachable, cut off one way or very slow loses its partitions within 5 s" (CHANGELOG.md). F5, and
docs/internals/ownership.md: a member that is "well, while a third of its role that answers is suspended already" is "given work at once".

Of three ingest nodes, one has paused three times for 4 s, and is well again. Then another loses its way to the store. A third of all streams
take no append until the first one's probation ends (32 s here; 128 s after four pauses and 5 minutes after five), though two nodes are healthy.

Cause: cluster/coordinator.rs. suspend_slow spares the cut-off node, since can_spare finds a third of the role suspended. reinstate leaves the
healthy node suspended, since for it can_spare counts the cut-off node as a peer that serves. Each waits for the other.

Expected: every stream takes appends again within 5 s (15 s are allowed here).
--control leaves the earlier pauses out."""

from rig import *

c = Cluster("--ingest", "3", "--query", "1", "--compact", "1", *INSTANT, "--memory", "512MiB")
url = c.url("query0")
serves = lambda name: c.url(name) in [member["url"] for member in must(url, "GET", "/v1/status")["members"]]
must(url, "PUT", "/v1/trees/t")
next_ids = [stream(url, "t") for _ in range(9)]
time.sleep(5)

for pause in range(0 if "--control" in sys.argv else 3):
    assert wait_for(lambda: serves("ingest1"), 40), "it was not given work again"
    time.sleep(1.5)
    c.signal("ingest1", signal.SIGSTOP)
    time.sleep(2.5)
    wait_for(lambda: not serves("ingest1"), 10)
    time.sleep(1.5)
    c.signal("ingest1", signal.SIGCONT)
time.sleep(3)

c.faults(links={"ingest-2": 1})  # a byte a second
began = time.time()


def seconds_to_append(id):
    while time.time() < began + 60:
        if (
            call(url, "POST", "/v1/trees/t/nodes", {"nodes": [node(id, None, ("log", "step"))]}, timeout=2)[0]
            == 200
        ):
            break
        time.sleep(0.1)
    return round(time.time() - began, 1)


with ThreadPoolExecutor(9) as pool:
    waits = pool.map(seconds_to_append, next_ids)
    time.sleep(10)
    print("10 s after the cut, these serve:", [name for name in c.names("ingest") if serves(name)])
    waits = sorted(waits)
print("seconds until each stream took an append:", waits)
verdict(
    waits[-1] > 15,
    f"a node that could not reach the store kept its partitions for {waits[-1]} s, beside two healthy ones",
)
