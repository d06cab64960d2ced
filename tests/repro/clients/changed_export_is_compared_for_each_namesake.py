"""An export has 4,000 nodes, whose keys name ten states, so each comes 400 times. It is imported. Then one body is corrected, and the file is
imported into the same tree. The command reads the first import 400 times over before it sends anything. 0.5.1 takes 0.2 s.

Promise: cli.md (a key that the tree has with other events is refused).
Cause: the stream of each node that had the first key was found and compared, so the time went with the nodes times the namesakes.
Expected: the second import is refused, in about the time that the first took.
--control: each node has a key of its own.
"""

from rig import *

NODES = 4000
STATES = NODES if "--control" in sys.argv else 10
c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, took = c.url("query0"), []
for last in ("crash", "corrected"):
    with open(f"{c.dir}/export.csv", "w") as file:
        file.write("depth,id,parent,key,kind,body\n")
        for depth in range(NODES):
            body = last if depth == NODES - 1 else depth
            file.write(f"{depth},{depth + 1},{depth or ''},state {depth % STATES},log,{body}\n")
    began = time.time()
    try:
        code, said = run("import", "t", file.name, "--url", url, timeout=20)
    except subprocess.TimeoutExpired:
        assert took
        verdict(True, f"the first import took {took[0]:.1f} s, and the second has sent nothing after 20 s")
    assert (code == 1 and "with other events" in said) if took else not code, said
    took.append(time.time() - began)
nodes = must(url, "GET", "/v1/trees/t")["nodes"]
verdict(nodes != NODES, f"the tree has {nodes} nodes")
