"""`search --all` with matches of over 4 GiB in all, here 1,030 core dumps of 4 MiB, panics and exits with 101. It needs 5 GB of memory.

Promise: I7, I1 (cli.md: "a script that needs every node says --all"; the exit codes are 0, 1, 2 and 75).
Cause: crates/cli/src/commands/find.rs, `gather`, joins all pages with `Rows::extend_from`, which asserts that they fit 4 GiB.
`children --all` shares it.
Expected: the nodes, or an error and exit code 1.
--control: 100 of them.
"""

# By hand: it takes 10 GB of memory.

import rootline
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "2GiB")
url = c.url("query0")
with rootline.Client(url).create_tree("t").writer() as w:
    for _ in range(100 if "--control" in sys.argv else 1030):
        w.append(None, [("core", b"x" * (4 << 20))])
code, said = run(
    "search", "t", "--kinds", "core", "--all", "-o", c.dir + "/all.parquet", "--url", url, timeout=400
)
verdict(code not in (0, 1), f"exit code {code}: {' '.join(said.splitlines()[:2])}")
