"""A `copy-paths` is interrupted. Later another copy, of other leaves with the same trunk, runs to its end. Then the first is
run again, as its message says. Nothing runs at the same time, and the cluster is idle between the steps.

The trunk's remainder is added a second time: its keys name two nodes, `path KEY` fails for good, and counts are too high.

Promise: I17 (cli.md: "Only what the target lacks is added, so a later command may name more leaves or other ones, and the
same command continues an interrupted copy").
Cause: crates/cli/src/import/overlap.rs, `upload_missing`: if the first node of the plan's own stream exists (`has_begun`), the
target is not compared at all, and the rest of the stream is sent, whatever has been added since.
Expected: the target ends with each node once.
--control: the first copy is not interrupted.
"""

import rootline
from rig import *

TRUNK = 400_000
c = Cluster(*SMALL, "--memory", "1GiB")
url = c.url("query0")
client = rootline.Client(url)
with client.create_tree("monday").writer() as w:
    last = None
    for step in range(TRUNK):
        last = w.append(last, [("log", f"step {step} " + "x" * 100)], key=f"s{step}")
    w.append(last, [("crash", "a")], key="run-a"), w.append(last, [("crash", "b")], key="run-b")
target = client.create_tree("tuesday")

first = subprocess.Popen(
    [BIN, "copy-paths", "monday", "tuesday", "run-a", "--url", url], stdout=subprocess.DEVNULL
)
if "--control" not in sys.argv:
    while first.poll() is None and not target.describe().nodes:
        time.sleep(0.01)
    first.send_signal(signal.SIGINT)
first.wait()
time.sleep(10)
print("after the first copy:", target.describe().nodes, "nodes")
for leaf in ("run-b", "run-a"):
    print(leaf, run("copy-paths", "monday", "tuesday", leaf, "--url", url))
    time.sleep(3)
nodes, ids = target.describe().nodes, target.find_key(f"s{TRUNK - 1}")
print("path by key:", run("path", "tuesday", f"s{TRUNK - 1}", "--last", 1, "--url", url)[1][:80])
verdict(
    nodes != TRUNK + 2,
    f"the target has {nodes} nodes for {TRUNK + 2}, and the trunk's last key names {len(ids)}",
)
