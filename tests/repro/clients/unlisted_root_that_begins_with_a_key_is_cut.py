"""With `--roots unlisted --first-parent`, a root without a row is called `seed 1`, and another node `seed`.

`import` hangs the root's child under `seed`, with exit code 0.

Promise: cli.md (a file that could mean two things is refused).
Cause: crates/cli/src/import/forest.rs, `link`, takes a cell whose first part has a row for several parents, as `--first-parent` asks.
Expected: the file is refused, or has three nodes.
--control: the other node has another key.
"""

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, is_control = c.url("query0"), "--control" in sys.argv
with open(f"{c.dir}/events.csv", "w") as file:
    file.write(f"key,parent_key\n{'other' if is_control else 'seed'},\na,seed 1\n")
code, said = run("import", "t", file.name, "--roots", "unlisted", "--first-parent", "--url", url)
print(code, said)
verdict(code == 0 and must(url, "GET", "/v1/trees/t")["nodes"] != 3, "the child has another parent")
