"""K42. An ingest node that has lost most of its CPU holds its writers for far over 5 s, also after it has lost its partitions.

Three ingest nodes take 400,000 nodes a second from the 1,500 writers of `rootline bench`. One is then pinned to a core, and runs for 2 ms
of every 20, as under a CPU quota. It is relieved after some seconds. But its writers learn of that only from a 200, which it is slow to
forward, and it is given partitions back while it is still starved. The table shows what it owns and answers.

Promises: F3 (appends resume within 5 s of any single fault) and F24 (a slow owner gives its partitions up, and rests).
Cause, by reading: only a 200 carries `Rootline-Route`, and the clients stay at a node that is slow or answers an append with 429
(crates/client/src/transport/mod.rs, and `is_at_owner` in python/src/rootline/transport.py). A resting owner is tried again with real work.
Right result: the p99 of acknowledgements stays under 5 s; the script allows 7. --control starves no node.
"""

# Open: starved owner holds its writers
# By hand: it times something, or takes much of the machine
from rig_doors import *

c = Cluster("--ingest", "3", "--query", "1", "--compact", "1", "--memory", "1GiB")
urls, pid = ",".join(map(c.url, c.names("ingest") + c.names("query"))), c.procs["ingest1"]["pid"]
options = "--nodes 200k --depth 2k --phases ingest --writers 1500 --rate 400k --seconds 40 --warmup 2 --settle 1 --partitions 6"
options += " --keys false --compress --batch-interval 250"
report = tempfile.TemporaryFile("w+")
bench = subprocess.Popen([BIN, "bench", "--url", urls, *options.split()], stdout=report, stderr=report)
atexit.register(bench.kill)


def answered():
    lines = call(c.url("ingest1"), "GET", "/metrics", timeout=10)[1].decode().splitlines()
    return sum(
        float(l.split()[-1]) for l in lines if l.startswith("rootline_http_requests_total") and '/nodes"' in l
    )


def starve():
    subprocess.run(
        ["taskset", "-apc", str(max(os.sched_getaffinity(0))), str(pid)], capture_output=True, check=True
    )
    while bench.poll() is None:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.018)
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.002)


assert wait_for(lambda: answered() > 12_000, 120), "the load has not begun"
starving, began, before = threading.Thread(target=starve, daemon=True), time.time(), answered()
if not CONTROL:
    starving.start()
while bench.poll() is None:
    time.sleep(4)
    status, now = call(c.url("query0"), "GET", "/v1/trees/bench-search/status", timeout=5), answered()
    owned = status[1].decode().count(f'"owner":"{c.url("ingest1")}"') if status[0] == 200 else "?"
    print(
        f"{time.time() - began:3.0f} s: it owns {owned} partitions, and has answered {max(now - before, 0):.0f} more appends"
    )
    before = max(now, before)
if not CONTROL:
    starving.join()
report.seek(0)
text = report.read()
assert bench.returncode == 0, text[-2000:]
rate, p99 = map(int, re.search(r"ingest: nodes/s (\d+), ack99 (\d+)", text).groups())
print(f"{rate} nodes/s, and a p99 of {p99} ms")
verdict(
    p99 > 7000, f"with one starved ingest node of three, acknowledgements have a p99 of {p99 / 1000:.0f} s"
)
