"""0.4.0 has imported a CSV export with `--null NA`, in which a body or a key is NA. The same command is run again with this release.

Promise: importing a file again adds nothing.
Cause: `import` finds a saved node by its key, and 0.4.0 saved another key.
Expected: nothing is added.
--control: the cell is NB.
"""

# Needs: PREVIOUS_ROOTLINE

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, bad = c.url("query0"), []
cell = "NB" if "--control" in sys.argv else "NA"
for tree, (key, body) in {"body": ("b", cell), "key": (cell, "x")}.items():
    source, file = f"source-{tree}", f"{c.dir}/{tree}.csv"
    must(url, "PUT", f"/v1/trees/{source}")
    root = stream(url, source)
    append(
        url,
        source,
        [node(root, None, ("log", "boot"), key="a"), node(root + 1, root, ("log", body), key=key)],
    )
    words = ("import", tree, file, "--url", url, "--null", "NA")
    for command in (("export", source, "--url", url, "-o", file), words):
        subprocess.run([os.environ["PREVIOUS_ROOTLINE"], *command], env=KEYS, check=True)
    code, _ = run(*words)
    if (nodes := must(url, "GET", f"/v1/trees/{tree}")["nodes"]) != 2:
        bad.append(f"in a {tree}: exit {code}, {nodes} nodes for 2")
verdict(bad, "; ".join(bad))
