"""Two files hold the very same keys, parents and events: a tree's export, and an edge list of it. Both are imported into one tree.

Every node is saved twice, so each key names two nodes, for good.

Promise: I15 (cli.md: "the same nodes are saved once, from any format"; only "a file with different content is imported whole").
Cause: crates/cli/src/import/order.rs, `positions`, breaks ties between siblings by node number, which is the rank of the node's
name (forest.rs, `gather`): its key in an edge list, its old id in an export. The digest hashes the positions, so it differs.
Expected: the second import adds nothing.
--control: the siblings were appended in the order of their keys.
"""

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url = c.url("query0")
edges = [("root", "")] + [(key, "root") for key in ("ab" if "--control" in sys.argv else "ba")]
must(url, "PUT", "/v1/trees/live")
first = stream(url, "live")
append(
    url,
    "live",
    [
        node(first + i, first if parent else None, ("log", key), key=key)
        for i, (key, parent) in enumerate(edges)
    ],
)
open(c.dir + "/edges.csv", "w").write(
    "key,parent_key,kind,body\n" + "".join(f"{k},{p},log,{k}\n" for k, p in edges)
)
run("export", "live", "-o", c.dir + "/export.csv", "--url", url)
for file in ("export.csv", "edges.csv"):
    print(file, run("import", "archive", f"{c.dir}/{file}", "--url", url)[1].splitlines()[0])
nodes = must(url, "GET", "/v1/trees/archive")["nodes"]
verdict(nodes != 3, f"the same 3 nodes from two formats became {nodes}")
