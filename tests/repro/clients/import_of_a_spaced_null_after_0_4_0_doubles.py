"""0.4.0 has imported a CSV file with a padded header and `--null NA`, in which a quoted body or kind is "NA ". The same command is run again with this release.

It exits with 0, and every node is saved a second time.

Promise: cli.md, "0.4.0 misread some files. A tree into which it has imported one refuses that file".
Cause: 0.4.0 trimmed a cell and then took it for the null word. source/csv/mod.rs gives `set_former` the trimmed cell, and does not compare that with `--null`.
Expected: nothing is added.
--control: the cell is "NB ".
"""

# Needs: PREVIOUS_ROOTLINE

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, bad = c.url("query0"), []
cell = '"NB "' if "--control" in sys.argv else '"NA "'
for tree, row in {"body": f"b,a,log,{cell}", "kind": f"b,a,{cell},x"}.items():
    with open(f"{c.dir}/{tree}.csv", "w") as file:
        file.write(f"key, parent_key, kind, body\na,,log,boot\n{row}\n")
    words = ("import", tree, file.name, "--url", url, "--null", "NA", "--kind", "note")
    subprocess.run([os.environ["PREVIOUS_ROOTLINE"], *words], env=KEYS, check=True)
    code, _ = run(*words)
    if (nodes := must(url, "GET", f"/v1/trees/{tree}")["nodes"]) != 2:
        bad.append(f"in a {tree}: exit {code}, {nodes} nodes for 2")
verdict(bad, "; ".join(bad))
