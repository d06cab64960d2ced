"""`rootline path` writes a dropped tree's nodes with the births of the name's next tree. An import of that file doubles them.

A job drops `night` and creates it again. Within the next seconds another query node still answers for the old tree's ids, as
it may. But the file says that those nodes were born in the new tree. An archive that has them adds them all again, with status 0.

Promise: every copy of a node has the same birth, through any chain of files (I19), and `import` adds exactly the births that
the tree lacks (I20).

Cause: crates/cli/src/commands/path.rs `shape` asks for the origin by the tree's name *after* the path has been read, and never
compares the two. A path may come from a trusted view (`Freshness::Refusals`), while `/incarnation` is always fresh. A drop and a
create between the two requests do the same on one node, for `paths` too.

Right: the true births, none, or an error. The control leaves out the drop.
"""

from rig import *

c = Cluster("--ingest", "1", "--query", "2", "--compact", "1", *INSTANT)
url, other, file = c.url("query0"), c.url("query1"), c.dir + "/path.csv"
must(url, "PUT", "/v1/trees/night")
first = stream(url, "night")
append(url, "night", [node(first + n, first + n - 1 if n else None, ("log", f"step {n}")) for n in range(4)])
assert run("copy-paths", "night", "archive", first + 3, "--ids", "--url", url)[0] == 0
must(other, "GET", f"/v1/trees/night/nodes/{first + 3}/path")
if "--control" not in sys.argv:
    must(url, "DELETE", "/v1/trees/night")
    must(url, "PUT", "/v1/trees/night")

code, said = run("path", "night", "--id", first + 3, "--output", file, "--url", other)
print(code, said)
if code == 0:
    print(run("import", "archive", file, "--url", url))
nodes = must(url, "GET", "/v1/trees/archive")["nodes"]
verdict(
    nodes != 4, f"the archive has {nodes} nodes where the campaign had 4, and every command exited with 0"
)
