"""0.4.0 imports an export. After an upgrade, an export of the same nodes under other ids is saved beside it.

Promise: cli.md (the same nodes are saved once).
Cause: crates/cli/src/import/plan.rs finds 0.4.0's stream by an order of siblings that went by the old ids, which the second file lacks.
Expected: nothing is added.
--control: the ids are the same.
"""

# Needs: PREVIOUS_ROOTLINE

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, is_control = c.url("query0"), "--control" in sys.argv
for program, (a, b) in ((os.environ["PREVIOUS_ROOTLINE"], (3, 2)), (BIN, (3, 2) if is_control else (2, 3))):
    with open(f"{c.dir}/export.csv", "w") as file:
        file.write(f"depth,id,parent,key\n0,1,,root\n1,{a},1,a\n1,{b},1,b\n")
    subprocess.run([program, "import", "t", file.name, "--url", url], env=KEYS, check=True)
nodes = must(url, "GET", "/v1/trees/t")["nodes"]
verdict(nodes != 3, f"the file has 3 nodes, and the tree {nodes}")
