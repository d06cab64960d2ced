"""0.4.0 imports an export without keys. After an upgrade, an export of the same nodes under other ids is saved beside it.

Promise: cli.md (the same nodes are saved once).
Cause: 0.4.0 named its stream after an order of siblings that went by the old ids. crates/cli/src/import/twins.rs needs a key to find it.
Expected: nothing is added.
--control: the ids are the same.
"""

# Open: An export without keys that 0.4.0 imported is saved again from a file that has the same nodes under other ids.
# Needs: PREVIOUS_ROOTLINE

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, is_control = c.url("query0"), "--control" in sys.argv
for program, (a, b) in ((os.environ["PREVIOUS_ROOTLINE"], (2, 3)), (BIN, (2, 3) if is_control else (3, 2))):
    with open(f"{c.dir}/export.csv", "w") as file:
        file.write(f"depth,id,parent,key,kind\n0,1,,,root\n1,{a},1,,a\n1,{b},1,,b\n")
    subprocess.run([program, "import", "t", file.name, "--url", url], env=KEYS, check=True)
nodes = must(url, "GET", "/v1/trees/t")["nodes"]
verdict(nodes != 3, f"the file has 3 nodes, and the tree {nodes}")
