"""A query node whose reads of the store take 0.35 s cannot describe a tree that is being written. It refuses after 120 s.

Appends are well, and at rest the same node describes the tree in a few seconds. A busy node's reads take as long with a sound store,
since they wait for its cores. Every question that proves a snapshot waits in the same way, and so does a path whose leaf must be
found in the log.

The promise: queries are answered beside appends, and their time does not depend on how fast the log grows.

The cause was a proof that began again whenever the log had gone on: see journal/bugs/proof-chases-a-busy-log.md.

The right result: each description is answered within 30 s, which is what a client waits. `--control` stops the writers first.
"""

# By hand: it times something, or takes much of the machine
from rig_store import *

DELAY, PATIENCE, CALLS = 0.35, 30, 3

c = Cluster(*SMALL)
delay = 0
proxy = Proxy(c.url("store0"), lambda *_: time.sleep(delay))
query = Node("query", "s3://rootline", proxy.url)
load = "--phases ingest --tree t --nodes 20k --depth 1k --writer-changes 2 --partitions 1 --settle 5"
load += " --writers 400 --rate 8000 --warmup 0 --seconds 280"
command = [BIN, "bench", "--url", c.url("ingest0"), *load.split()]
writers = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
atexit.register(writers.kill)


def saved_nodes():
    return metric(c, "ingest0", 'rootline_tree_appended_nodes_total{tree="t"}')


def slots_a_second():
    began, before = time.time(), metric(c, "ingest0", "rootline_log_slots_total")
    time.sleep(3)
    return (metric(c, "ingest0", "rootline_log_slots_total") - before) / (time.time() - began)


assert wait_for(lambda: saved_nodes() > 80_000, 90), "no load"
assert wait_for(lambda: slots_a_second() > 15, 30), "the log is not busy"
if "--control" in sys.argv:
    writers.kill()
    time.sleep(2)
delay, times = DELAY, []
while len(times) < CALLS and max(times, default=0) < PATIENCE:
    acknowledged, began = saved_nodes(), time.time()
    status, body, _ = call(query.url, "GET", "/v1/trees/t", timeout=PATIENCE + 10)
    times.append(time.time() - began)
    print(f"status {status} after {times[-1]:.1f} s", flush=True)
    assert times[-1] >= PATIENCE or status == 200 and int(json.loads(body)["nodes"]) >= acknowledged, body
assert "--control" in sys.argv or writers.poll() is None, "the writers have failed"
verdict(
    max(times) >= PATIENCE,
    f"a description of a tree that is being written had no answer after {max(times):.0f} s",
)
