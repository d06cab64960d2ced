"""An edge list names its one root as `1` in one row and `1.0` in another, as where two data frames' files were joined. It is imported with `--roots unlisted`.

The tree gets two roots, so siblings have no common ancestor, and the exit code is 0. 0.4.0 made one root.

Promise: cli.md takes "`12.0` or `1e+05` ... for a parent unless a node has that very key", and "a file that could mean two things is refused".
Cause: import/forest.rs, `link`, files each orphan under its parent as written, even if another unlisted parent is that number.
Expected: one root, or a refusal that imports nothing.
--control: the root has a row of its own.
"""

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url = c.url("query0")
with open(f"{c.dir}/edges.csv", "w") as file:
    file.write("key,parent_key\n" + "1,\n" * ("--control" in sys.argv) + "2,1\n3,1.0\n")
code, said = run("import", "t", file.name, "--roots", "unlisted", "--url", url)
print(code, said)
must(url, "PUT", "/v1/trees/t")
roots = [n["key"] for n in must(url, "GET", "/v1/trees/t/export")["nodes"] if n["parent"] is None]
verdict(len(roots) != (0 if code else 1), f"exit {code}, and the roots are {sorted(roots)}")
