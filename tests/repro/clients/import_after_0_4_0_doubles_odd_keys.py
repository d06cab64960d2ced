"""A JSON file has the key 1e5. 0.4.0 imports it, and then this program does.

Promise: importing a file again adds nothing.
Cause: `import` finds a saved node by its key, and 0.4.0 saved another key.
Expected: two nodes, or a refusal. --control has a plain key.
"""

# Needs: PREVIOUS_ROOTLINE

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url, file, key = c.url("query0"), c.dir + "/runs.jsonl", "7" if "--control" in sys.argv else "1e5"
with open(file, "w") as rows:
    print('{"key": 1, "parent_key": null}', f'{{"key": {key}, "parent_key": 1}}', sep="\n", file=rows)
subprocess.run([os.environ["PREVIOUS_ROOTLINE"], "import", "t", file, "--url", url], env=KEYS, check=True)
print(*run("import", "t", file, "--url", url))
nodes = must(url, "GET", "/v1/trees/t")["nodes"]
verdict(nodes != 2, f"{nodes} nodes from a file of 2")
