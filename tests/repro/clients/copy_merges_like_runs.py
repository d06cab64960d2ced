"""A tree has two runs that are alike, as two replays of one seed are. One is copied, and later both.

The second copy says "Nothing to add", and prints one id for both leaves. The target has one crash for two.

Promise: I17 (cli.md: "a later command may name more leaves"; "Nodes that look alike stay as many as they are").
Cause: crates/cli/src/import/upload.rs, `upload`. overlap.rs rightly finds that the second run is missing. `is_whole_copy`, which
is meant for old imports, then takes the first run's stream for it, since that has the same first key and content.
Expected: four nodes, and two different ids.
--control: both are copied at once.
"""

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url = c.url("query0")
must(url, "PUT", "/v1/trees/from")
f = stream(url, "from")
append(
    url,
    "from",
    [
        n
        for at in (f, f + 2)
        for n in (node(at, None, ("log", "boot"), key="seed-7"), node(at + 1, at, ("crash", "x")))
    ],
)
if "--control" not in sys.argv:
    run("copy-paths", "from", "to", f + 1, "--url", url)
print(run("copy-paths", "from", "to", f + 1, f + 3, "--url", url)[1])
nodes = must(url, "GET", "/v1/trees/to")["nodes"]
verdict(nodes != 4, f"two paths of 4 nodes were copied as {nodes}")
