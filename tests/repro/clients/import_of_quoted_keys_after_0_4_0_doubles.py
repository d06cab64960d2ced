"""0.4.0 has imported a CSV file with a padded header, in which a quoted key or kind ends in a space. The same command is run again with this release.

It exits with 0, and every node is saved a second time.

Promise: cli.md, "0.4.0 misread some files. A tree into which it has imported one refuses that file".
Cause: 0.4.0 trimmed every cell, but source/csv/mod.rs keeps the former reading only of the body (`former_body`).
Expected: nothing is added.
--control: the space is in the body.
"""

# Needs: PREVIOUS_ROOTLINE

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, bad = c.url("query0"), []
rows = (
    {"body": 'b,a,log,"x "'} if "--control" in sys.argv else {"key": '"b ",a,log,x', "kind": 'b,a,"log ",x'}
)
for tree, row in rows.items():
    with open(f"{c.dir}/{tree}.csv", "w") as file:
        file.write(f"key, parent_key, kind, body\na,,log,boot\n{row}\n")
    words = ("import", tree, file.name, "--url", url)
    subprocess.run([os.environ["PREVIOUS_ROOTLINE"], *words], env=KEYS, check=True)
    code, _ = run(*words)
    if (nodes := must(url, "GET", f"/v1/trees/{tree}")["nodes"]) != 2:
        bad.append(f"a space in a {tree}: exit {code}, {nodes} nodes for 2")
verdict(bad, "; ".join(bad))
