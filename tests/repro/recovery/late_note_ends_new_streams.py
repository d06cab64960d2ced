"""A node that wakes after `recover --failover` ends the named streams that were opened since, though they have lost nothing.

The query node is paused through a failover. The operator runs `recover --failover` and starts the nodes, and a job opens a new
name, as the manual says. The paused node wakes, leaves its note and exits. The job goes on until its partition next changes
hands, here in a graceful restart, and then gets a final `conflict`.

Promise: F1 (pauses and restarts cost time only), and after `recover` a new name works (docs/operating/recovery.md#ended-streams).
Cause: the note has only the time of its writing. `has_ended_by_name` in storage/src/catalog/series.rs ends every older name, even
if the stream is of the series that `recover` drew after that rollback.
Right result: the append gets 200. --control kills the paused node instead of waking it."""

# Open: a late note of a rollback ends streams that were named after the recovery
from rig_core import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
gateway, url = Gateway(c), c.url("ingest0")
must(url, "PUT", "/v1/trees/t?partitions=1")
root = stream(url, "t")
append(url, "t", [node(root, None)])
gateway.replicate()
for _ in range(6):
    assert path_of(c.url("query0"), root) == "200"
    time.sleep(1)
c.signal("query0", signal.SIGSTOP)
gateway.store = gateway.replica
assert wait_for(lambda: not c.alive("ingest0") and not c.alive("compact0"), 40), "the nodes have not noticed"
code, said = run("recover", "--failover", "--store", "s3://rootline", "--endpoint", gateway.store)
assert code == 0 and not objects(gateway.store, "rollbacks/"), said
for name in ("compact0", "ingest0"):
    c.stop(name)
    c.start(name)
first = int(must(url, "POST", "/v1/trees/t/streams?name=new-job")["first_id"])
assert send(url, node(first, root)) == "200"
time.sleep(2)
c.signal("query0", signal.SIGKILL if "--control" in sys.argv else signal.SIGCONT)
assert wait_for(
    lambda: call(c.url("query0"), "GET", "/v1/trees/t/counts", timeout=2) and not c.alive("query0"), 40
)
assert send(url, node(first + 1, first)) == "200"
c.stop("ingest0", signal.SIGTERM)
c.start("ingest0")
answer = send(url, node(first + 2, first + 1))
verdict(answer != "200", f"a stream that was named after the recovery has lost nothing, and gets {answer}")
