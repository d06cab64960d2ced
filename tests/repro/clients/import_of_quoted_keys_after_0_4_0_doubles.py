"""0.4.0 has imported a CSV file with a padded header, in which a quoted key or kind ends in a space. The same command is run again with this release.

Promise: importing a file again adds nothing.
Cause: `import` finds a saved node by its key, and 0.4.0 saved another key.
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
