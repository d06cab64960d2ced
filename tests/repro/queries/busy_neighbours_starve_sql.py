"""A query node runs at a low priority, which counts against every program in its session or control group.

Expected: beside two busy programs on its core, SQL gets about a third of that core, and takes under six times as long.
--control starts no such program.
"""

# Open: Busy programs beside a query node slow it by far more than their share.
# By hand: it times a query

from rig_arrow import *

QUERY = b"SELECT count(*) FROM nodes a JOIN nodes b ON a.depth < b.depth"
c = Cluster(*SMALL, *INSTANT)
url, core = c.url("query0"), str(max(os.sched_getaffinity(0)))
must(url, "PUT", "/v1/trees/t")
chain(url, "t", 3000)
subprocess.run(["taskset", "-acp", core, str(c.procs["query0"]["pid"])], check=True, capture_output=True)


def seconds():
    began = time.time()
    assert must(url, "POST", "/v1/trees/t/sql", QUERY)["rows"] == [[3000 * 2999 // 2]]
    return time.time() - began


alone = min(seconds() for _ in range(3))
for _ in range(0 if "--control" in sys.argv else 2):
    atexit.register(subprocess.Popen(["taskset", "-c", core, sys.executable, "-c", "while True: pass"]).kill)
beside = min(seconds() for _ in range(3))
said = f"the query took {alone:.2f} s alone, and then {beside:.2f} s"
print(said)
verdict(beside > 6 * alone, said)
