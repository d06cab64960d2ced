"""Two ingest nodes' clocks are a day wrong, in opposite ways. One writer appends crashes in turn through both, and waits for each.

Promise: a group's `newest` is the node that was committed last, and a wrong clock costs no answer.
Cause: query/across/counts.rs orders partitions by their slots' times. Nodes set their clocks by the store's stamps, which have
whole seconds, so they may stay a second apart.

Expected: after each acknowledgement, `newest` is that node. --control leaves the clocks alone.
"""

from rig import *

c = Cluster("--ingest", "2", "--query", "1", "--compact", "1", *INSTANT, "--memory", "512MiB")
url = c.url("query0")
for name, error in [] if "--control" in sys.argv else [("ingest0", -86400), ("ingest1", 86400)]:
    c.stop(name, signal.SIGTERM)
    c.procs[name]["env"]["ROOTLINE_TEST_CLOCK_ERROR"] = str(error)
    c.start(name)
time.sleep(5)
must(url, "PUT", "/v1/trees/t")
firsts, wrong = [stream(url, "t") for _ in range(16)], 0
for id in [first + turn for turn in range(2) for first in firsts]:
    append(url, "t", [node(id, None, ("crash", "x"))])
    wrong += must(url, "GET", "/v1/trees/t/counts")["groups"][0]["newest"] != str(id)
    time.sleep(0.02)
verdict(wrong, f"{wrong} of 32 counts name an older node as the newest")
