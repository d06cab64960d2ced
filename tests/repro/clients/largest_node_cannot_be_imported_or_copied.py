"""A node has 65,536 events of 1,015 bytes, which is within every limit, and the server saves it. But `import` refuses the tree's export, and
`copy-paths` fails for every path through that node.

Promise: I8 (`import` reads Rootline's own output), I14, W14 and W15 (limits.md: "Input at a limit is accepted").
Cause: crates/cli/src/import/target/upload.rs sends Arrow, whose offsets and times count against the batch's 64 MiB. import/gathered.rs,
`NODE_BYTES`, allows for that with a limit of 62 MiB, which the docs do not list.
Expected: both commands save the node, as they could in a compact batch.
--control: the bodies have 900 bytes.
"""

from rig_clients import *

c, url = small_cluster()
must(url, "PUT", "/v1/trees/t")
first, file = stream(url, "t"), f"{c.dir}/t.parquet"
append(url, "t", [node(first, None, *[("k", "x" * (900 if CONTROL else 1015))] * 65_536)])
append(url, "t", [node(first + 1, first, ("crash", "disk full"), key="leaf")])
assert run("export", "t", "--output", file, "--url", url)[0] == 0

failed = []
for target, words in ("i", ["import", "i", file]), ("c", ["copy-paths", "t", "c", "leaf"]):
    status, said = run(*words, "--url", url)
    print(words[0], status, said)
    if status or shape(url, target) != shape(url, "t"):
        failed.append(f"`{words[0]}`")
verdict(failed, f"{' and '.join(failed)} cannot save a node that the server has taken")
