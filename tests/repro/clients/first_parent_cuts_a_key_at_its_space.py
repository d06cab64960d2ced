"""Keys have spaces, and a merge names its parents in one cell, as `main retry|side`. With `--first-parent` it hangs from `main`.

Every node has a row, and `--roots unlisted` is not given. `import` exits with 0, and the merge's path lacks its parent's fault
for good. If the first word is one for null, as in `None left|side`, the merge becomes a root.

Promise: I12, I14 and B3 (cli.md: "several parents, in one cell"; "a file that could mean two things is refused").
Cause: crates/cli/src/import/forest.rs, `names_in`, splits at a space also where the cell has `|`, `;` or `,`. `link` asks
`may_be_one_name` only for a root without a row, so a first word that is another node's key is taken.
Expected: the merge hangs from `main retry`, or the file is refused.
--control: the keys have `-` for the space.
"""

import rootline
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, bad = c.url("query0"), []
for tree, key in ("word", "main retry"), ("null", "None left"):
    key = key.replace(" ", "-") if "--control" in sys.argv else key
    with open(f"{c.dir}/{tree}.csv", "w") as file:
        file.write(
            f"key,parent_key,kind\nmain,,log\n{key},main,fault\nside,main,log\nmerge,{key}|side,crash\n"
        )
    code, said = run("import", tree, file.name, "--first-parent", "--url", url)
    path = None if code else rootline.Client(url).tree(tree).path("merge")["key"].to_pylist()
    print(code, said, path)
    if path and path != ["main", key, "merge"]:
        bad.append(f"with the parents {key}|side, the path is {path}")
verdict(bad, "; ".join(bad))
